# A change of leader made a late job healthy

**Found** by a review of the project's admitted limits, by a model. A job missed three intervals and saved one round. After `padsum handover`, it was on time.

**Cause.** A new leader started its count at the last saved round.

**Fix.** Its first status replays the times of each paced job's last 16 rounds from the log, for at most 0.5 s per request.

**Rejected.** The last four times in the job's state would change a stored format, and help only after a commit of the cluster version. The status's window of recent
entries can lack an hourly job beside an unpaced one. A message in the handover would miss a crash.

**Cost.** The times are those of the earlier leaders' clocks. An offset between two of them can show a job as late for three rounds.

**Test.** `test_change_of_leader_changes_no_lateness`. It replaces an expected failure on the leader's state machine alone, which has no log to read.
