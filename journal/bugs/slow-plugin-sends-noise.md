# A slow plug-in spent a job on noise

**Found by** an independent test of the admitted weaknesses, by a model. `train` took 0.1 s on random records and 12 s on real ones. The job ended before the first call returned, and the status was healthy.

**Cause.** The time limit came from random records alone, so that a hanging record does not show. Waiting for the first real call would show one.

**Fix.** Before the first round, `train` also runs in three forks: on random records, and on each half of the patients, repeated to the full size. One patient is in only one half, and only the faster half is awaited.
If it takes more than twice as long as the random records, it sets the limit.

Scaling the limit by the ratio of the two forks failed: a fork's page faults made the random one look slow, and 3 s came out below 1.44 s.

An independent check by a model then found that a plug-in's thread pool hung in the forks. They now start from a new object, whose pool has no threads yet.

That left plug-ins that use a GPU or start threads while they load. If the fork fails on random records, the halves now run in two new processes. So they do if `train` refuses random records, where the first call
had no limit at all. A GPU was not available; the test has a thread pool.

**Cost.** One more call per job and start, with twice the features in memory. A plug-in that hangs in a fork waits at least 5 s, and is then loaded twice more. If both copies fail, as without GPU memory, its first rounds are still noise.

**Tests.** `test_first_time_limit_covers_slow_real_records_but_not_one_slow_patient`, `test_first_time_limit_covers_a_slow_plugin_with_a_thread_pool`, `test_one_hanging_patient_does_not_show_if_the_plugin_refuses_random_records`.
