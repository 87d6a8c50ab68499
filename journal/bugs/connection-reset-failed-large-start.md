# Connection resets failed the start of a large job

**Found** by a model that checked the fix for [a lack of memory](replica-exited-without-memory.md), which had caused it. 0.5.0 started the job.

**Symptom.** The connections between the coordinators were reset while the followers wrote a model of 2 MB. `job start` failed "as for lack of memory".

**Cause.** A replica without the memory for a frame closed the connection, so the leader took each transfer without a reply for a refusal.

**What failed.** The first fix repeated the transfers three times. [A later check](../decisions/check-of-key-replies-and-staging.md) reset the connections every 0.2 s for 7 s, and the start failed again.
More attempts would only have moved that limit. A failed heartbeat is no reliable sign of a reset, since an idle connection is reopened without an error.

**Fix.** An RPC server discards a frame that it has no memory for, reads the call ID from its first bytes, and answers with an error. Only such replies, or the leader's own lack of memory, count as refusals.
The entry is refused after four attempts in which the members that have not refused are no majority. A transfer without a reply is repeated as long as the term lasts, and the log names its error.

On real processes, the first version made the start wait for good: the daemon reads a connection's first frame before the RPC server runs, and the model was that frame. The tests of replication have no daemon.

**Cost.** A follower of 0.5.0 still closes the connection, as does one whose TLS layer lacks memory. If a majority needs it, that job's change waits and resends its blob every 3 s. Other jobs go on.

**Tests.** `test_large_blob_is_committed_after_repeated_resets_of_the_connections_that_stage_it` and `test_followers_report_that_they_have_no_memory_for_the_frame_of_a_large_blob`, and `tests/cluster/test_follower_memory.py`.
