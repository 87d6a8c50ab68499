# One connection reset failed the start of a large job

**Found** by a model that checked the fix for [a lack of memory](replica-exited-without-memory.md), which had caused it. 0.5.0 started the job.

**Symptom.** The connections between the coordinators were reset once while the followers wrote a model of 2 MB. `job start` failed "as for lack of memory".

**Cause.** The leader refused an entry after one failed transfer to each follower. Before, the append had sent the blob again.

**Fix.** It repeats the failed transfers three times. The error's type cannot decide, since a replica without the memory for a frame closes the connection too.

**Cost.** A blob that no majority can take is sent four times, and refused 4 s later.

**Test.** `test_large_blob_is_committed_after_a_reset_of_the_connections_that_stage_it`.

**Still open.** [A later check](../decisions/check-of-key-replies-and-staging.md) reset the connections every 0.2 s for 7 s, and the start failed in two of two runs, with nothing committed. 0.5.0 started the job, also after 12 s.
More attempts would only move that limit. A failed heartbeat is no reliable sign of a reset, since an idle connection is reopened without an error. A replica would have to report its lack of memory instead of closing the connection, which was not built.
`test_large_blob_is_committed_after_repeated_resets_of_the_connections_that_stage_it` is the expected failure.
