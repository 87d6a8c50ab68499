# In a graph, a spare site's slow disk delayed the rounds

**Found by** an [independent check of the holders' counter](../decisions/check-of-the-holders-counter.md), by a model. No release had this bug.

**How it showed.** 13 hospitals ran `graph` on buffered key, at an interval of 3 s. With 3 s per fsync at one of them, most rounds that planned it took 5 to 16 s, and none listed it.

**Cause.** A grant follows the holder's fsync, and in `graph` a sender awaits a slow holder for up to a quarter of the round's timeout. The slow site's own upload needs several fsyncs, so it missed the list anyway.

**Fix.** If a hospital has missed a graph's list and reports a slow disk, plans do without it for eight times that round's excess over the interval, unless no round is possible without it. The status names it.
A write of the state that takes over 1 s now starts the disk's probes, since such a site may never get as far as the fsync of its record.

| Code | Rounds saved in 60 s, of 20; one run each on three busy cores |
|---|---|
| Before | 9 |
| Without the probes | 14: the site first reported its disk after 40 s |
| Fixed | 18 |

| Rejected | Why |
|---|---|
| A shorter wait at the senders | A sender sees only half of its peers, so it cannot know whether the round can spare one |
| Avoiding every slow disk | It would exclude a site for good whose fsyncs fit a long interval |
| Eight times the round's whole duration | In a test, a site then lost rounds at an interval of 30 s although no round was late |

**Cost.** While the disk stays slow, one slow round follows each avoidance.

**Tests.** `tests/protocol/test_slow_disk_in_graph.py` and `test_slow_write_of_another_file_has_the_disk_probed`.
