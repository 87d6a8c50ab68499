# A restore omits the intact models from before a prune

**Found** by an independent test, by a model, from the code. It repeated on real processes.

**Symptom.** A backup's checkpoint at the prune and an aggregate before it are damaged, and no later checkpoint exists. The restore says that no model of
the job remains, although the backup holds an earlier one.

**Cause.** The restore omits pruned blobs, and `find_remaining_model` stops at the prune.

**Fix.** The refusal names that model's round, and the commands that export it and continue from it. A forced recovery ends the job in any case, so
that costs no more than a restored model would. Copying the blobs would not suffice: replicas neither repair nor transfer blobs before the prune.

**Test.** `test_restore_names_the_last_intact_model_from_before_a_prune`.
