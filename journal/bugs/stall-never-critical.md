# With hung disks at two sites, a stall never became critical

**Found** by an independent test of the monitoring, by a model. No round was saved for 205 s at an interval of 2 s, and `/health`
answered 200.

**Cause.** A stall was only a warning while any hospital was training. That was meant for a job's first update, whose duration is
unknown, and had no limit.

**Fix.** The exception ends with the job's first training round.

**What remained.** Sites whose stricter policy will refuse the next plan count as ready until it is due.

**Test.** `test_only_a_jobs_first_update_may_train_beyond_the_stall_timeout`.

Since then, the leader [leaves out](../../docs/monitoring.md#status) a site whose policy is stricter than the next plan can be.
