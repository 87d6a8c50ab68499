# Longer forked logs hid the advice for a damaged segment

**Found** by a model's reading of the recovery, and then shown with real replicas. Two restored coordinators had committed entries without work, past the end of a damaged segment of the newest log.
They could not copy that log, and the status never named the file.

**Cause.** A replica counted as past the damage if its log was long enough, whichever entries it had.

**Fix.** A report has the hash at the segment's end, and the peers look it up in their logs. One with another entry there does not count.

**Test.** `test_status_names_the_damaged_segment_although_the_forked_logs_are_longer`.
