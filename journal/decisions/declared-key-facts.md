# Swap and key age are declared, not assumed

Two facts decide whether a pad stays secret and fresh, and padsum can observe neither: whether swap is encrypted, and how old a
device's key is. Release 0.4.0 assumed both. A daemon that could not lock its memory logged a warning and ran, and `max_key_age_s`
was 600 by default. Older key silently voids the expiry, and the wait that protects against a restored device.
The rule now is that a person declares such a fact, and the daemon refuses to start until then.

## Swap

| Option | Verdict |
|---|---|
| Lock all memory as an ordinary user | Impossible: a daemon needs about 42 MB, and the usual `RLIMIT_MEMLOCK` is 8 MiB |
| Lock only the pads | TLS, HTTP and NumPy buffers hold copies |
| Detect dm-crypt or zram | Files, stacked volumes, zram's writeback device and a hypervisor's swap make that a guess |
| Refuse unless locked, forbidden by a cgroup, or declared encrypted | Chosen. The setting is in `node.toml` only, since the federation's author does not know a site's machine |

A trial on a laptop with swap must still work without root.

| How to recognize a trial | Verdict |
|---|---|
| `demo` and `up` set an environment variable | A rehearsal that starts `padsum hospital` by hand would be refused, and the variable would become the easy way out |
| `init` writes `swap_is_encrypted = true` for loopback | It would state something false, and existing rehearsals lack it |
| The node's own addresses are loopback | So are those behind a tunnel or a proxy in a deployment |
| The signed roster's coordinators are all on loopback | Chosen. `init` refuses a mix, so all sites' data is on this disk anyway. A roster without addresses counts if the authority lies beside the bundle |

`doctor` only warns, because it runs outside the daemon's unit. The `memsw` limit of cgroup v1 is not accepted: it bounds memory
plus swap, and so permits swapping under global pressure.

## Key age

`init` wrote every default into `node.toml` and into the authority's files, so a stored 600 may be nobody's statement. Any other value is one.

| Option | Verdict |
|---|---|
| Trust a stored 600 | Leaves the fault in every existing deployment |
| Raise the version of `node.toml`, and drop a 600 of version 1 | `replace-key` rebuilds a bundle from the authority's tables, which would turn their 600 into a declaration. Three formats would need new versions, one of which users type |
| Rename the setting | Breaks the files that did state it |
| A 600 needs `key_age_is_confirmed`, which `init` and `member add` store beside a typed one | Chosen. The mark travels with the value through every rewrite, and old files still open |

`init` first took all of its input as typed, [also an old authority's `federation.toml`](../bugs/init-confirmed-a-stored-key-age.md).

## Draining a dedicated pool

A store that holds key for a day kept its hospital out for a day after each start, which invites a false `max_key_age_s`. With `drain_pools`, an empty pool dates all later key.

| Option | Verdict |
|---|---|
| Count the stored keys, and discard that many | Assumes first in, first out, which the standard does not state |
| Take a refused draw as empty | A failing device refuses too |
| Drain once, and give each key the time of the last empty status | An idle pool is never empty again, so its key would soon count as expired |
| Pass the peer's empty status through the leader | It would be unauthenticated |
| Each end drains every sixth of the lifetime, and takes key only within a third of it after its own empty status | Chosen. Every key counts as that old, so buffers and expiry are unchanged |

The cost is a request for all key that the link generates. A pool that gains a key faster than a round trip is never seen empty, and is reported. Only a mock was tested.
