# A recovery refused a later model than it had listed

**Found** by an independent test of recoveries, by a model. A blob was repaired during the prompt, so 9 rounds remained instead of 3. `padsum recover` failed, and had to be repeated.

**Cause.** The leader accepted only the listed model and the log's last one.

**Fix.** It accepts any later model of the job, and any model of a job that was to be discarded. The search ends at an earlier recovery, whose request a coordinator may still hold.

**Cost.** One more pass over the job's entries. The job can have more rounds than the command printed.

**Test.** `test_job_returns_to_a_later_model_than_this_recovery_has_listed`.
