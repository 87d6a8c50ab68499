# Test results by sex, age and view

## Problem

A data set kept no sex, age or view, so no report could show whether a model is worse for one group, which reviewers ask for first.

## Where the values go

| Option | Why not |
|---|---|
| A round of its own after the test | The test split's budget assumes one release with weak repeats. A second round on the same patients with another list would give the difference that those rules prevent |
| A whole row of 125 values per group | Curves would get half of each row's budget, and at this noise no group has a usable one |
| **Seven values per group and label, appended to the test round** | Chosen: the weight, the AUC, the sum of squared weights, and both classes' shares at the two thresholds |

So the round's kind, cost, repeats and lists are unchanged. All patients' rows get half of the squared norm, and the attributes share the other half.

## Sensitivity

One value moves by at most the mass that a patient adds to its group ([proof](balanced-statistics.md#sensitivity)). A patient may be in several groups of an attribute, as with an AP and a PA image,
but the masses add up to at most 1. So an attribute's rows together move by at most 1, and its number of groups costs a patient nothing.
It does cost the hospital, which is in every group. Each of G groups therefore has the weight limit W / sqrt(G), and a hospital's norm stays within the bound of a job without groups.
Each row has its own secret factor. Age groups that a job chooses narrowly can show whether a site has such patients, but no more clearly than the whole row showed whether it has both classes.

## Intervals

Sensitivity and specificity get the AUC's interval, with the binomial variance. `python -m benchmarks.evaluation_coverage --first-case 8` has evaluation jobs at epsilon 3.5 and one label at 20%, with 40 jobs per row.
Men's scores are shifted, and those of AP images are noisier. Cells are median widths; hospitals have 150 test and 1,200 train patients on average.

| Hospitals, groups | AUC of all | AUC by sex | Sensitivity by sex | AUC by age | Lowest coverage in groups |
|---|---|---|---|---|---|
| 12, none | 0.13 | | | | |
| 12, sex | 0.18 | 0.26 | 0.31 (70% shown) | | 0.96 |
| The same with `include_train` | 0.10 | 0.14 | 0.18 | | 0.95 |
| 40, none | 0.09 | | | | |
| 40, sex | 0.11 | 0.17 | 0.22 | | 0.96 |
| 40, all three | 0.11 | 0.25 | 0.31 | 0.32 (61% shown) | 0.94 |
| The same with `include_train` | 0.07 | 0.17 | 0.21 | 0.24 | 0.94 |
| The same with `hospital_level = "off"` | 0.02 | 0.03 | 0.04 | 0.04 | 0.93 |

The hospital bound, not the patient's epsilon, sets these widths. With hospital-level statistics a group's AUC would have twice the noise of an interval that is already 0.19 wide, so such a job is refused.

## The import

An import that worked before must still work, so no value of these columns is an error. An unreadable or contradicting one is unknown, and a note says so.
A first version read each cell by itself. In a column of `H` and `M`, that made every woman a man, and ages in months below 121 became years. A column with over a fifth of unreadable values is now dropped whole.
A sex of 0 and 1 is never guessed. Ages above 90 are stored as 90.

A site whose import has no value of a requested attribute refuses the job, as one with other labels does. Sending zeros instead would spend half of the test's budget on groups that may be empty everywhere.
The refusal shows that none of the site's images has the value.

## Independent check

A model that had written none of this derived the bound again. **The sensitivity and the hospital's norm hold.** A value moves at a rate of at most 1 in its group's mass for any weight limit, so W / sqrt(G) needs no new proof.
The squared column weights add up to 1, the attributes and labels share one half, and the secret factors only shrink rows. The groups add no round, noise or charge.

Two decisions depend on records without noise. If only one patient has a value of an attribute, that patient decides whether the site refuses. And one patient can take a column over the share of unreadable values at which the import drops it.
Both follow from the import, which the proof does not cover, but the privacy page did not say so. It does now.
