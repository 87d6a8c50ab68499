# Check of the holders' draw counter

By a model that did not write [the changes](check-of-grants-and-nonces.md). Its own fix has had no second check.

## Runs on real processes

12 to 14 hospitals on a standard-only key server, on three cores per federation of a busy machine. A preloaded library delayed, hung or failed a site's writes and fsyncs.
Each cell is one run, in saved rounds. "Before" is deae58c7, which has no grants. The interval is 3 s, or 6 s with four jobs.

| Fault | Before | Now |
|---|---|---|
| `striped`: two disks take 0.4 s per fsync, for 20 s | 7 | 6 |
| Then one hangs, for 25 s | 8 | 8 |
| Later one is full and one fails its fsyncs, for 20 s | 7 | 7 |
| Four jobs: one disk takes 0.6 s and one is full, for 20 s | 12 | 12 |
| Then the slow one hangs, for 20 s | 13 | 13 |
| `graph`: a site with a round trip of 1.5 s is paused, for 45 s | Not run | 16 |
| `graph`: a disk hangs, for 40 s | Not run | 13 |

In none of 17 runs did a daemon stop as resumed or log a traceback, and `padsum verify` found no violation. It could not show P5 in full, nor any promise in the six runs with a full disk.

## Finds

**Fixed:** [a full disk started call turns](../bugs/full-disk-started-call-turns.md).

**[Since fixed](../bugs/slow-disk-delayed-a-graph.md): in `graph`, a spare site's slow disk seems to cost more rounds than before.** One of 13 sites had the fault:

| Fault | Before | With grants, without the holder's check | Now |
|---|---|---|---|
| 3 s per fsync for 60 s | 16 | 17 | 14 |
| The same for 30 s, after a round trip of 4 s | 9 | 10 | 3, and 1 abandoned |
| The same for 45 s, after a round trip of 4 s | 12 | Not run | 9 |
| 2 s per fsync for 50 s | Not run | 12 | 12 |

The rounds never stopped, and the drop to 3 did not repeat. The likely cause, by reading: a grant follows the holder's fsync, and in `graph` a sender awaits a slow holder for up to a quarter of the round's timeout, also if the round can spare it.
A lower limit could stop a graph that needs a slow site again, so none was tried. No expected failure was added: in the simulation, the senders' waits with and without that rule overlapped (at most 3.0 s and 2.2 s).

**Leads, not followed.**

- The status twice showed a critical lack of key on most links, once at deae58c7. In the other run, it coincided with sites that moved between coordinators, and the rounds went on.
- A site with a hung disk is shown as having no usable links, with the advice to check the fibres. At deae58c7, the same run also named its disk. That is [fixed](../bugs/hung-site-disk-was-not-named.md).

No process was resumed from a snapshot, and no run had more than four jobs.

## Changed tests, by reading

| Test | Verdict |
|---|---|
| `test_machine.py` | As strict. Only the upload ID is fixed, so that the two runs can be compared |
| The simulation's checker | Stricter. It counts the empty rows, but does not check that they are those of the withheld pads |
| The 200 seeds | Stricter: both versions. Those at version 1 leave it at their first roster change |
| `scripting.py` and the other simulations | The same assertions, but at version 2 only. Version 1, at which a federation runs until its upgrade is committed, has lost those cases |
| `test_last_models.py`, `test_old_bundles.py` | As strict. They lose a patch that is now the default |
| The dropping device | As strict. The bound for the first 60 s is an expected failure again, and the other assertions are in the passing test |
| `patches.py` | As strict. The nonces are seeded, and still differ within a run |
| The new tests of slow and resumed holders | They assert what they name. None has a graph with a spare site, or a slow or failing counter at a holder |
