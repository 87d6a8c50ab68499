# A wider label looked like shuffled patient IDs

**Found by** an independent check of the fixes to the sites' budgets, by a model.

**How it showed.** An import of 2,000 patients with the same IDs and new embeddings was refused after a label had grown from 2% to 20%, although every earlier case was still one. 0.5.0 had accepted it.

**Cause.** The [comparison of findings](permuted-pseudonyms-passed-with-new-backbone.md) counted all disagreements. Two prevalences force their difference under any IDs, and here that was 85% of what shuffled IDs give.

**Fix.** The observed and the expected count both omit the forced disagreements. Shuffled IDs are still refused at 2% and 20%, and at 30% and 5%.

**Test.** `test_label_with_another_prevalence_is_refused_only_with_shuffled_pseudonyms` in `tests/datasets/test_patient_hashes.py`.
