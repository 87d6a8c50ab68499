# A restore omits the intact models from before a prune (open)

**Found** by an independent test, by a model, from the code. It repeated on real processes.

**Symptom.** A backup's checkpoint at the prune and an aggregate before it are damaged, and no later checkpoint exists. The restore says that no model of
the job remains, although the backup holds an earlier one.

**Cause.** The restore omits pruned blobs, and `find_remaining_model` stops at the prune.

**Not fixed.** Copying them would not suffice: replicas neither repair nor transfer blobs before the prune, so each of those rules would need an exception.
`padsum recover --discard-job`, `export BACKUP --round ID` and `job start --initial-model` continued from that model, as a new job with a new budget.

**Test.** `test_restore_keeps_the_last_intact_model_from_before_a_prune`, expected to fail.
