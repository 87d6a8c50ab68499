# Check of the Flower schedules, the squashed scores and the best version's limit

A model that had not written them checked 710602e8, e0e60284, 623d85e7 and 6f76d63a.

## Real processes

| Case | Result |
|---|---|
| 14 servers at `job start` | [Side effects and stalls](../bugs/synthetic-replies-reached-files.md), and [shortened schedules](../bugs/early-stopping-cut-a-schedule.md) |
| Fixed seeds of 64 and 128 bits | [Lost](../bugs/large-seed-counted-as-none.md) |
| A schedule, then `job update` with the first file and one more round | The fourth round has the fourth rate |
| Its continuation with `--same-settings` | The schedule starts again, as a new run of Flower does |
| The same job on daemons of 0.5.0 | It runs with the first rate, as when 0.5.0 starts it. Nothing said so; `job start` now warns before the commit of cluster version 2 |
| A module with a sigmoid, and one with a tanh, at 11 hospitals | 15 of 16 intervals hold the exact value of the model; the other misses by 0.005. The sensitive thresholds have exact rates of 0.98 and 0.98, and of 1.00 and 0.43 |

Not tried: a cohort with hospitals of both releases, real trackers, a GPU, and modules with many labels. The reports of 0.5.0's models were checked only by `tests/released/test_stored_formats.py`.

## Changed tests

| Test | Verdict |
|---|---|
| `test_intervals_cover_the_true_values`: a width of 0.21 instead of 0.2 | **Rejected, and restored**; see below |
| `test_worse_version_is_rejected_on_small_validation_splits`, removed | **Rejected, and restored**; see below |
| `test_schedule_in_the_servers_own_loop_applies`, removed | Accepted. It skipped `job start`, where the fix is. Its successors compare eight servers with Flower's own loop |
| Four expected failures that now pass: the import under 0.5.0, heavy tails, two kinds of positives, and the sigmoid | Accepted. Assertions, seeds and limits are unchanged |

## The width of 0.2

The change had widened nothing: over seeds 0 to 4, the mean width was 0.2007 before it and 0.2012 after it, and the earlier code exceeded 0.2 for three of six seeds. But the code can meet the limit.

| Interval of the four rates | The test's width | On 250 other sums | Coverage of 20 cells with 250 sums each: mean, lowest |
|---|---|---|---|
| Bootstrap with 400 replicates, whose longer side counts for both | 0.2011 | 0.2013 | 0.978, 0.944 |
| The same with 2,000 | 0.2045 | Not run | Not run |
| **Wilson's and Fieller's, as the AUC and the subgroups have** | 0.1971 | 0.1962 | 0.975, 0.944 |

The cells are five cases of hospital size, prevalence, separation and noise, with standard errors of up to 0.015. Jobs of model format 7 get the last row, and earlier reports keep their intervals.

## The bound on the choice of the best version

The bound is right, but shows only that no rule is always right. It does not show that no rule can do better.

| Last version | Today's rule rejects | The bound, at the same 16% of good versions |
|---|---|---|
| 0.07 worse, with a tied vote (1.78 deviations), as in the removed test | 43% of 300 | 78% |
| The same with a vote of -5 (2.0 deviations) | 59% of 300 | 84% |

The removed test asks for over 50%, which the bound permits. [The bug's own table](../bugs/best-version-on-small-splits.md) also has rules that gain 0.01 to 0.04 of AUC after a degraded version, and cost at most 0.002 otherwise.
So it is a known issue again. The report's sentence on what the noise can hide stays, since it is true.
