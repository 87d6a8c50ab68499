# A leader with a hung disk answered with old counters

**Found** by an independent test of leads from the code, by a model.

**Symptom.** The leader's status had `saved_round_count=6` beside `job.round_count=28`.

**Cause.** The counters came from its own disk, which may lag behind its commits, and the job from its memory.

**Fix.** A leader's status takes both from the state of its term. Waiting for the disk, as `job list` does, would have made the status hang. No cost.

**Test.** `tests/simulation/test_status.py`.
