# One connection reset failed the start of a large job

**Found** by a model that checked the fix for [a lack of memory](replica-exited-without-memory.md), which had caused it. 0.5.0 started the job.

**Symptom.** The connections between the coordinators were reset once while the followers wrote a model of 2 MB. `job start` failed "as for lack of memory".

**Cause.** The leader refused an entry after one failed transfer to each follower. Before, the append had sent the blob again.

**Fix.** It repeats the failed transfers three times. The error's type cannot decide, since a replica without the memory for a frame closes the connection too.

**Cost.** A blob that no majority can take is sent four times, and refused 4 s later.

**Test.** `test_large_blob_is_committed_after_a_reset_of_the_connections_that_stage_it`.
