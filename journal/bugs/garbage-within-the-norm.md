# One hospital's random bytes were applied to the model

**Found** by a model that read this journal, which admitted it. With control variates, with `hospital_level = "off"`, without privacy, or with 1,000 parameters and 400 hospitals,
a training sum with one upload of random bytes was applied without a warning.

**Cause.** The only test of a training sum was its norm, and honest sums can be that large in those jobs. No tighter bound is sound: with `"off"`, each hospital may have 1,000 patients.

**Fix.** An upload ended with four clip symbols, each with its own noise or rounding. It now ends with one noised symbol and three zeros, and a sum that is nonzero there is
rejected. Zeros reveal nothing, and one noised symbol reveals less than four did. Random bytes pass with a probability of 255^-3 at 8 bits, or 255^-2 where the last symbol counts a plug-in's
clipped updates.

The first fix sent four copies of one symbol. An upload of one repeated byte has equal copies too, and passed. It also passed in statistic rounds, whose repeats it shifted alike, so every second repeat is now negated.

A job with control variates could not reject a training sum before. Its hospitals would have added a rejected upload to their own control variates, and the model would not, so they now take it out again.

**Rejected.** A test of the four independent symbols' scatter would miss about a third of the faults at 40 hospitals, by calculation. A checksum over all values must be reduced modulo a number to fit a symbol, and the sum of
such residues tells more than the sum of the updates. Copies of values throughout the upload would lengthen every round's vector.

| Test AUC; one of 24 hospitals is faulty in every training round | No fault | Random bytes, before | Now | In the first half only, before and now |
|---|---|---|---|---|
| `"off"` | 0.976 | 0.967 | 0.976 | 0.971 |
| Without privacy | 0.976 | 0.976 | 0.977 | 0.976 |
| Control variates | 0.963 | 0.945 | 0.958 | 0.955 |

These are means of six jobs of 81 rounds on the tests' toy data. With control variates, the search's short lists cost AUC by themselves: nine dropouts per round and no fault gave 0.92.

**Cost.** The measured clamped fraction has twice the noise. Models have format 5, and sums of earlier formats are replayed without the test. The first fix had kept format 4, which commit `028bc35` had already stored:
its training sums would have been rejected on replay. All 576 rounds of 14 jobs that this commit simulated now replay to its digests.

**What remained.** Damage that spares the last three symbols, or sets them to 0, meets only the bound on the norm. No test of the sum can do better: with `"off"`, honest hospitals can send exactly the values of the expected failure.
More zeros would only move the places that a fault must spare, and a hospital whose own computation is wrong sets them correctly.

**Tests.** `test_random_bytes_within_the_honest_norm_are_not_applied`, `test_statistic_sum_with_one_upload_of_a_repeated_byte_is_not_applied`,
`test_sums_of_format_4_give_the_digest_that_commit_028bc35_computed` and `test_rejected_sum_leaves_the_hospitals_control_variate_equal_to_the_models`. The open part is the expected failure
`test_training_sum_with_random_bytes_in_half_of_one_upload_is_not_applied`.

The remaining case is now [a documented limit](../../docs/training.md#rounds).
