# `export --best` on small validation splits

**Found** by a model that read this journal, which admitted that the latest version wins unless it is about 0.1 of AUC worse. Measuring that showed a worse fault in the other direction.

The jobs below are simulated on the X-rays, whose 476 validation images give one evaluation a standard error of 0.07 with 40 hospitals and 0.1 with 12. In a *spoiled* job, an update raises the learning rate twentyfold after 36 of 60 rounds.

## An early version won by default (fixed)

An evaluation with a standard error above 0.1 is undefined, and an undefined one left the best version as it was. With 12 hospitals about half of them are undefined, by chance. So 12 of 40 ordinary jobs exported, calibrated and tested an
earlier version. The mean test AUC of all 40 was 0.907 instead of 0.918, and one had 0.69.

An undefined evaluation now lets its version succeed the best one, unless it is significantly worse all the same. It does not overturn a rejection, or replace a version that has been calibrated, since an extended job has little budget to judge another.
All 40 jobs now export their latest version. The cost is in the spoiled jobs, where luck had kept an earlier one: 0.827 instead of 0.835.

Test: `test_undefined_evaluation_keeps_an_earlier_version_only_on_evidence`. `test_final_rounds_describe_the_best_version_if_the_last_evaluation_is_undefined` had expected the version of round 8 of 40 without any evidence against the later ones; it now has both cases.

## A worse latest version usually wins (partly fixed)

### First attempt: no change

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

The conclusion was that no rule on these sums can do much better. That was wrong: it used the AUCs alone, and tried the vote only at 2 standard errors.

### Second attempt: the AUCs and the vote together, at one standard error

The spoiled jobs above no longer show the case: even the highest learning rate costs only 0.005 of validation AUC. So noise was added to the weights of a default job's last version, or last two,
until the exact validation AUC had fallen by 0.07. The hospitals' exact vote on such a version is -4 to -5 of 12, and -9 to -15 of 40. That is about as much evidence as the AUCs hold.

Each column has 12 seeded jobs of 60 rounds, and 100 draws of the evaluations' noise and weight factors per job. *Rare* is the synthetic cohort with a prevalence of 5%. The numbers are the exact test AUC of the chosen version.

| Last version degraded | X-rays, 12 hospitals | X-rays, 40 | Rare, 12 | Rare, 40 |
|---|---|---|---|---|
| The truly best version | 0.903 | 0.930 | 0.818 | 0.847 |
| Always the latest | 0.771 | 0.779 | 0.749 | 0.778 |
| The rule of 0.5.0 | 0.788 | 0.808 | 0.770 | 0.827 |
| **The new rule** | 0.822 | 0.848 | 0.793 | 0.840 |
| Share rejected, before and now | 13%, 39% | 19%, 46% | 32%, 65% | 70%, 90% |
| **Last two degraded**, before and now | 0.779, 0.794 | 0.796, 0.826 | 0.800, 0.842 | 0.846, 0.863 |
| **None degraded**, before and now | 0.909, 0.908 | 0.930, 0.930 | 0.821, 0.821 | 0.848, 0.848 |
| Share of those that keep an earlier version | 5%, 16% | 3%, 11% | 4%, 13% | 9%, 20% |

**The fix**, from model format 7 on: a version is also rejected if its AUC and its vote together lose to the best version by one standard error, as a warm start's already had to win. It reads only released sums, so no upload or cost changes.
A false rejection is cheap, since it mostly keeps the version before. An undefined evaluation overturns such a weak rejection, or an early version would win by default again.

**Cost.** 64 further jobs ran whole with the new rule, at 12 hospitals: X-rays with the default evaluations and with one every third round, the rare label with one every third round, and 14 labels. Six kept an earlier version.
It was at most 0.003 worse than the latest, and each group's mean was at most 0.0002 lower.

| Also tried, on the X-rays with 12 and 40 hospitals | Last version degraded | None degraded | Why not |
|---|---|---|---|
| AUCs and vote at 2 standard errors | 0.791, 0.809 | 0.909, 0.930 | No gain |
| At 1.5 | 0.810, 0.836 | 0.909, 0.930 | Half the gain |
| At 1 | 0.836, 0.867 | 0.907, 0.929 | The new rule's model; see below |
| At 0 | 0.876, 0.915 | 0.898, 0.928 | Costs every small job 0.01 |
| At 1, against the mean of all accepted evaluations | 0.832, 0.868 | 0.907, 0.929 | No gain: early versions lower that mean |
| The same without the vote | 0.813, 0.845 | 0.906, 0.929 | Worse |
| A threshold that grows with the rounds since the best version | 0.851, 0.886 | 0.906, 0.929 | No gain with two degraded versions (0.797, 0.840, against 0.802, 0.846 at 1) |
| The new rule, with an undefined first evaluation as the best | 0.829, 0.860 | 0.907, 0.929 | Worth doing, but `get_weights` assumes that a best version has a defined evaluation before it |

All rows but the last compare the sums directly, also where an AUC is undefined, and treat the first version as the best. So they gain more than the new rule does.

### What remains (open)

The most powerful test for the last evaluation knows the exact sums of both the good and the degraded version, and weighs the weight, the AUC and the vote by them (Neyman-Pearson). On the X-rays the two are 1.3 deviations of the noise apart with 12 hospitals, and 1.5 with 40.
If it may reject 16% of good versions, it rejects 61% and 69% of the degraded ones; at 2.3%, it rejects 25% and 33%. So no rule can be reliable there. The new rule has 39% and 46%.
A real rule cannot attain the bound, since it knows the good version's AUC only from another noisy sum.

The bound holds for every rule, since all earlier sums have the same distribution whether the last version is good or degraded, and the last one is normal with a known deviation. At a distance of d deviations,
the shares of rejected good versions and of accepted degraded ones add up to at least 2 Phi(-d / 2): 52% and 45% on the X-rays, and 32% for the tests' sums, whose d is 2.0. More patients or a larger epsilon raise d.

So `padsum history` and the report now say that another version may be better than the best one, and by about how much.

Tests: `test_version_is_rejected_if_its_auc_and_vote_lose_by_one_standard_error`. `test_no_rule_can_tell_a_loss_of_0_07_on_small_validation_splits` computes the bound, and the test after it checks the text.
The bound [leaves room for a better rule](../decisions/check-of-schedules-and-squashed-scores.md), so `test_worse_version_is_rejected_on_small_validation_splits` is still an expected failure.
