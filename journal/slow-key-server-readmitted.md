# One slow key server of four nearly stopped training

**Found** by an independent test of operations, by a model. 16 hospitals ran a round every 3 s, and one key server's replies took 14 s. From a minute
after the fault, 4 rounds were saved in 150 s instead of 51. The status was mostly `healthy`, and never named the server. No release had this bug.

**Cause.** The [attempt to train when all key servers are slow](slow-key-server.md). A late reply readmitted its server with a timeout of up to 30 s, and
cleared its problem. Plans then used its links although the others sufficed, and each round waited for a draw and a fetch.

**Fix.** The attempt is undone: calls and probes wait for at most 6 s of silence.

**Cost.** No round is saved while all key servers take over 6 s.

**Test.** `test_server_that_replies_long_after_each_timeout_stays_omitted_and_reported`.
