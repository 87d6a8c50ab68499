# A module's time or memory limit zeroed a whole sum

**Found by** a model that read the journal for admitted weaknesses. A module's process that ran out of time or memory gave zeros for all patients. One patient more could decide that, far above the accounted sensitivity.

**Cause.** The timeout covered the whole pass, and the cache of frozen layers grows with the data.

**Fix.** The timeout applies to each batch, which has a fixed shape and runs no user code. A failed call is repeated in a new process without the cache. Apart from the scores and row indices, no limit then depends on the records. A second failure still gives zeros.

**Cost.** One small message per batch. After a failure, the frozen layers run in every round until the next job or start.

**Test.** `tests/learning/pytorch/test_process_failure.py`.

## A slow record showed in the timing

A late call of a plug-in's `train` raised the time limit, since the alternative is [a job of noise](slow-plugin-sends-noise.md). So one slow record delayed the site's readiness.

**Fix.** A late call only starts a measurement in the background, on each half of the patients, and the limit rises if both exceed it. One patient is in only one half. While the limit is raised, every 64th call repeats the measurement,
so the real calls do not keep it up either.

**Cost.** A site with one slow patient repeats its last update or sends noise while a call is late. A measurement takes up to two calls' time, at most once in eight calls, and the trainer object sees those calls.

**What remains.** One slow patient in each half still raises the limit, so either shows if the other is there. No rule avoids that: if the limit differs between any two data sets, it differs between two neighbours on the way from one to the other.
A limit that never differs turns some plug-ins' updates into noise, unless the site chooses it, with `learning.min_training_s`. A plug-in that reads its own files cannot be given halves.

**Tests.** `test_late_update_is_delivered_and_raises_the_time_limit_unless_one_patient_is_slow`, `test_raised_time_limit_falls_although_one_patient_stays_slow`.
