# A module's time or memory limit zeroed a whole sum

**Found by** a model that read the journal for admitted weaknesses. A module's process that ran out of time or memory gave zeros for all patients. One patient more could decide that, far above the accounted sensitivity.

**Cause.** The timeout covered the whole pass, and the cache of frozen layers grows with the data.

**Fix.** The timeout applies to each batch, which has a fixed shape and runs no user code. A failed call is repeated in a new process without the cache. Apart from the scores and row indices, no limit then depends on the records. A second failure still gives zeros.

**Cost.** One small message per batch. After a failure, the frozen layers run in every round until the next job or start.

**Test.** `tests/learning/pytorch/test_process_failure.py`.

## A slow record still shows

A plug-in's `train` is arbitrary code. A time limit that ignores the records either covers the real duration, or turns updates into noise. Only the site can know a limit that covers it, and it sets one with `learning.min_training_s`.
Beyond that, a late call raises the limit, since the alternative is [a job of noise](slow-plugin-sends-noise.md). `test_one_slow_record_does_not_change_the_time_of_later_updates` is an expected failure.
