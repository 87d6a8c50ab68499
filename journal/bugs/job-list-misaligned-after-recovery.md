# Long round IDs shifted the columns of the job list

**Found** by a model's [independent check](../decisions/check-of-archived-costs-and-round-ids.md) of [the new jump of round IDs](wrong-clocks-repeated-a-round-id.md).

**Symptom.** After a recovery, a job's ID, AUC and name stood up to 19 columns to the right of their titles.

**Cause and fix.** The column of round IDs had 15 characters. It is now as wide as its longest value.

**Test.** `test_columns_stay_aligned_with_the_round_ids_after_a_recovery`.
