# A Flower server's run with synthetic replies overwrote checkpoints

**Found by** an independent test of [that run](../decisions/flower-schedules.md), by a model, with `padsum job start` on a real cluster.

| What the server does in each round | Effect of `job start` |
|---|---|
| Writes into a `numpy.memmap` that it has opened before | The file held synthetic values, also with Landlock |
| `safetensors`' `save_file`, or a `save` imported from `torch`, on a kernel without Landlock | The earlier checkpoint was overwritten |
| `shutil.copy2` onto a checkpoint | Its modification time changed |
| Sends a request from native code | A mock tracker got six requests |
| Cancels `SIGALRM`, and blocks | The command waited as long as the server did |
| Logs to tensorboardX | It blocked for 60 s on the writer's queue, and a job with a schedule was refused |

**Cause.** The audit hook sees only Python's calls, and Landlock was optional and covers neither mappings, metadata nor, as it was used, sockets. The timeout was the fork's own alarm. A fork has no thread that empties a queue.

**Fix.** One seccomp filter replaces the hook, Landlock and the patches of `os`. It denies sockets, programs and opening for writing, and lets calls that change directories or metadata succeed without effect.
If it cannot be installed, the fork ends before the server goes on. Shared mappings become private, a full queue discards, and the parent enforces the timeout.

**Rejected on paper.** Not running the server on without Landlock would have lost the schedule on those kernels. `RLIMIT_FSIZE` still lets `open` truncate a file.

**Untested.** The numbers for aarch64 are from the kernel's headers, and were never run.

**Tests.** `test_synthetic_replies_reach_no_file_or_tracker_through_native_code`, the test after it, and `test_whole_schedule_is_found`. On the real cluster, all six cases now change nothing and end.
