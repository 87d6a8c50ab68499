# `export --best` on small validation splits

**Found** by a model that read this journal, which admitted that the latest version wins unless it is about 0.1 of AUC worse. Measuring that showed a worse fault in the other direction.

The jobs below are simulated on the X-rays, whose 476 validation images give one evaluation a standard error of 0.07 with 40 hospitals and 0.1 with 12. In a *spoiled* job, an update raises the learning rate twentyfold after 36 of 60 rounds.

## An early version won by default (fixed)

An evaluation with a standard error above 0.1 is undefined, and an undefined one left the best version as it was. With 12 hospitals about half of them are undefined, by chance. So 12 of 40 ordinary jobs exported, calibrated and tested an
earlier version. The mean test AUC of all 40 was 0.907 instead of 0.918, and one had 0.69.

An undefined evaluation now lets its version succeed the best one, unless it is significantly worse all the same. It does not overturn a rejection, or replace a version that has been calibrated, since an extended job has little budget to judge another.
All 40 jobs now export their latest version. The cost is in the spoiled jobs, where luck had kept an earlier one: 0.827 instead of 0.835.

Test: `test_undefined_evaluation_keeps_an_earlier_version_only_on_evidence`. `test_final_rounds_describe_the_best_version_if_the_last_evaluation_is_undefined` had expected the version of round 8 of 40 without any evidence against the later ones; it now has both cases.

## A worse latest version usually wins (open)

| Rule, replayed on 24 jobs of 40 hospitals per column: mean test AUC | Ordinary | Spoiled |
|---|---|---|
| The truly best version | 0.929 | 0.925 |
| Always the latest | 0.927 | 0.859 |
| **Reject at 2 standard errors** | 0.926 | 0.871 |
| At 1 | 0.926 | 0.866 |
| At 0.5 | 0.925 | 0.885 |
| At 0 | 0.918 | 0.892 |
| At 2, with the vote added to the AUCs' evidence | 0.926 | 0.871 |

A lower threshold wins back at most 0.02 of the 0.054 that the spoiled jobs lose, and charges every ordinary job for it. The vote adds nothing, since its standard error is 7 hospitals.

No rule on these sums can do much better. A loss of 0.07 is 0.9 standard errors of a difference even in the expected failure's milder case, so rejecting 80% of such versions would also reject 47% of equally good ones. Only a larger
validation budget or more weight per hospital would help, and both reveal more.

Test: `test_worse_version_is_rarely_the_best_on_small_validation_splits`, an expected failure.
