# Which pairs a site keeps for the moment

## Problem

Classes differ in covariance, so the summed moment shows how many pairs of each class a dominant site has kept. The [earlier rule](privacy-check-0.5.md#a-large-site-in-one-sum) kept the first quarter of a list in a secret class order.
That hides prevalences from 25% to 75%, but a rare class that comes first is kept whole, and so is counted. The documented 0.36 was too low: a larger site gives 0.66.

## Method

The model of `test_one_sum_hides_the_prevalence_of_a_large_site_among_small_ones`: one label, 39 sites of 150 patients, and Gaussian noise of 33 pairs, as measured on the X-rays. The observer takes the mean prevalence of each of 40 quantiles of 60,000 sums.
A site's prevalence is uniform in a range, or has lognormal(0.7) odds around 15%. Cells are correlations for a site of 2,000 / 8,000 patients. AUCs are from a NumPy prototype of `benchmarks/joining.py`, with two to four paired seeds.

## Options

| Kept pairs | 2% to 20% | Around 15% | 20% to 80% | 80% to 98% | 0% to 100% | AUC, 2,500 patients | 20,000 |
|---|---|---|---|---|---|---|---|
| The first quarter (before) | 0.45 / 0.66 | 0.42 / 0.62 | 0.03 / 0.17 | 0.45 / 0.66 | 0.26 / 0.39 | | |
| The same, "no finding" always first | 0.03 / 0.02 | 0.02 / 0.03 | 0.04 / 0.18 | 0.78 / 0.98 | 0.32 / 0.65 | | |
| The first sixth, at most 500 | 0.42 / 0.60 | 0.24 / 0.39 | 0.03 / 0.03 | 0.42 / 0.61 | 0.14 / 0.19 | | -0.005 |
| The first eighth, at most 500 | 0.31 / 0.60 | 0.13 / 0.39 | 0.02 / 0.03 | 0.32 / 0.60 | 0.09 / 0.19 | -0.008 | -0.005 |
| A quarter from the offset u³, for a uniform u | 0.29 / 0.36 | 0.39 / 0.46 | 0.26 / 0.33 | 0.30 / 0.36 | 0.40 / 0.61 | | |
| The same, at most 250 | 0.29 / 0.23 | 0.37 / 0.19 | 0.25 / 0.18 | 0.29 / 0.23 | 0.40 / 0.30 | -0.006 | -0.014 |
| **A sixth from u³** | 0.28 / 0.35 | 0.27 / 0.38 | 0.17 / 0.24 | 0.27 / 0.36 | 0.27 / 0.52 | -0.004 to -0.008 | -0.001 |
| An eighth from u³, at most 150 | 0.23 / 0.14 | 0.20 / 0.14 | 0.14 / 0.13 | 0.24 / 0.16 | 0.20 / 0.20 | not run | below -0.014 |

With 11 small sites, the chosen rule gives 0.21 to 0.33, and 0.40 from 0% to 100%; the earlier one gave up to 0.50, and 0.34. Exponents of 4 and 6 raise the first column to 0.30 and 0.33, and a uniform offset gave 0.41 from 20% to 80%.

**"No finding" first was tempting,** since findings are rare and it costs no AUC. But it gives away the prevalence of a site with over 75% of findings, and the pneumonia X-rays have 73%.

**Why some leak is inherent.** A site with only one class must send that class's pairs. So between prevalences of 0 and 1, the kept share of positives goes from 0 to 1 under any rule, and a rule only decides in which range that shows.
A numerical search over all distributions of the offset and the order found none below 0.44 in all ten ranges tried, with a quarter of the pairs. Only fewer pairs lower all ranges at once, and the noise then hides the covariance too.

**What got worse:** the AUC with one label, by 0.004 on four seeds and by 0.008 on three others; the middle range, within the aim of 0.3, and the range from 0% to 100% at a site of 8,000 or in a roster of 12.

## Jobs that hide no case mix

Commit `8bd8ea13` kept all pairs if the first job had `hospital_level = "off"` or no privacy. That was undone: it gained such a job only 0.001, since its gradient steps correct a poor whitening,
and the whole roster reads the statistic, not only the job's cohort.

## Sensitivity

The window's start is a fraction of the number of omitted pairs, not of all pairs. One more pair then either lengthens the window or moves it, never both; both at once would change three pairs.
