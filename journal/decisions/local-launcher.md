# Local clusters: no orphans, no port races

A local cluster has up to 400 hospitals, 5 coordinators with an etcd each, and 8 key servers. The tests and the
benchmark start many at once, pause nodes with SIGSTOP, and are themselves killed by timeouts.

## Ending every process when the launcher dies

| Option | Verdict |
|---|---|
| `atexit`, signal handlers | Nothing runs after SIGKILL. Kept only for an orderly stop. |
| Each daemon watches a pipe or its parent's PID | A paused daemon cannot react, and every entry point would need the code. |
| `PR_SET_PDEATHSIG` | Fires when the parent *thread* ends, needs `preexec_fn`, and does not reach etcd, a grandchild. |
| A PID namespace or a cgroup | Exact, but needs privileges that containers and laptops often lack. |
| A watchdog process that kills registered process groups at end-of-file on a pipe | **Chosen.** |

The first four were rejected by reasoning and not built. The watchdog has one race if the launcher registers a child:
it can die between the fork and the write. So the child registers itself. It starts as `sh` with the pipe's write end
as its standard input, writes its PID, and then executes the daemon with `/dev/null` instead. Until then it keeps the
pipe open, and the watchdog cannot see end-of-file. Standard input carries the pipe because `dash` cannot redirect
descriptors above 9. The test pauses a child and a grandchild, then sends the launcher SIGKILL, SIGINT or SIGTERM.

If the watchdog is killed together with the launcher, the nodes stay. It is in its own session, so a signal to the
launcher's process group does not do that.

## Ports

Binding port 0 and closing the socket has two races. Another cluster can draw the same port before the daemon binds it.
And the port is ephemeral, so while a killed node is down, any outgoing connection can take it; a client that
retries against it can even connect to itself.

Ports are therefore drawn at random from 10,000 upward, outside `ip_local_port_range`. Holding the TCP port does not
reserve it: with `SO_REUSEADDR` two launchers can both bind it, and without it the daemon cannot. Lock files need a
directory that all users share, and cleaning. The allocator binds the *UDP* port of the same number instead: exclusive
across users, released by the kernel at death, and invisible to the TCP listener. A probe then checks that no unrelated
program listens there.

`padsum init` and `padsum up` are separate processes, so those ports are unreserved in between. `up` reserves them
again and names one that is taken.

## etcd

A wheel cannot carry etcd. `padsum install-etcd` uses a package manager that is present, and copies the one executable
beside the virtual environment's Python. `apt-get install etcd-server` was rejected: it needs root and starts a
system-wide service. The package is downloaded with private package lists and unpacked. With a nearby mirror,
conda-forge took 0.6 s (3.4.16) and Debian 4.5 s (3.4.23).

## Start-up time

With 27 commands, `padsum --help` took 0.33 s on a loaded machine, and up to 0.58 s at a load of twice the core count,
against a limit of 0.5 s. The commands already import lazily; the rest was Typer's help renderer, which loads Rich,
markdown-it and Pygments. Plain text takes 0.13 s. A small group class keeps the panels. Typer 0.20, which Flower pins,
prints a stray backslash before `[default: ...]` in this mode.

Provisioning 400 hospitals takes 1.3 s. Only the authority's files are fsynced; the bundles are written into a staging
directory and renamed at the end.
