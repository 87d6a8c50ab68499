# One slow key server of four nearly stopped training

**Found** by an independent test of operations, by a model. 16 hospitals ran a round every 3 s, and one key server's replies took 14 s. From a minute
after the fault, 4 rounds were saved in 150 s instead of 51. The status was mostly `healthy`, and never named the server. No release had this bug.

**Cause.** The [attempt to train when all key servers are slow](slow-key-server.md). A late reply readmitted its server with a timeout of up to 30 s, and
cleared its problem. Plans then used its links although the others sufficed, and each round waited for a draw and a fetch.

**Fix.** The attempt is undone: calls and probes wait for at most 6 s of silence.

Rounds saved and abandoned on real processes, one run each, in the 170 s after the fault:

| Fault | Before the attempt | With it | Undone |
|---|---|---|---|
| One server of four takes 14 s | 56 and 1 | See above | 56 and 1 |
| It takes 7 s | 47 and 1 | Not run | 47 and 1 |
| It takes 4.5 s, which [was not fixed then](slow-key-server.md#one-server-just-within-its-timeout) | 32 and 7 | Not run | 29 and 6 |
| It is paused for 20 s, and 8 s later for 40 s (85 s in all) | 26 and 2 | 17 and 2 | 26 and 2 |
| One site's path to the only server takes 14 s | 58 and 0 | Not run | 57 and 0 |
| One site's device takes 14 s, with a round every 5 s | 34 and 0 | 33 and 0 | 34 and 0 |

**Cost.** No round is saved while all key servers take over 6 s.

**Test.** `test_server_that_replies_long_after_each_timeout_stays_omitted_and_reported`.
