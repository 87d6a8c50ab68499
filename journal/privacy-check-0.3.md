# Independent check of privacy in 0.3.0

A model that wrote none of the code tried its own estimates of a hospital's case mix, repeated the checks of sensitivity and of the report with
new data, and compared the changed proof with `protocol/hospital/`. A patient's guarantee and the report held. Four ways to isolate a hospital were
closed. **The limit of 0.5 on what lying coordinators learn of a case mix is missed:** they reach 0.53 to 0.71.

## Case mix

`benchmarks/lying_schedules.py` gives all participants equal weights, and uses one kind of round at a time. `benchmarks/weight_schedules.py` spends the whole job
on one target, and lets the coordinators forge the progress, the weight limit and the count of attempts.

No record affects a weight, so a schedule runs once on real contributors. With the others' sum unknown, least squares turns its sums into one view of the target's
exact values with Gaussian noise. That noise is drawn 10 times for each of 12 federations of 40 hospitals. The estimates are a ridge regression, and a kernel regression
on it and on each view's squared norm, both fitted on eight other partitions. The kernel regression never gained more than 0.02. Controls, with another hospital's surplus, lie
between -0.07 and 0.04. Standard errors are 0.01 to 0.02, and up to 0.04 at 3%. With equal weights the two benchmarks agree: 0.45 against 0.47 in training, and 0.52 in the test before the fixes.

| Correlation with the surplus of positive cases | X-rays | 3% | 14 labels | 5%, equal sizes |
|---|---|---|---|---|
| Correct job, five dropouts | 0.07 | 0.11 | 0.22 | 0.07 |
| Correct job, target down for half of it | 0.14 | **0.32** | **0.36** | **0.34** |
| Training, equal weights | 0.41 | 0.33 | 0.44 | 0.45 |
| Training, others at half weight | **0.53** | 0.45 | **0.59** | **0.61** |
| Training, others also stale | **0.57** | 0.49 | **0.62** | **0.64** |
| Validation budget spent on calibration, others at half weight | 0.13 | 0.35 | 0.29 | 0.43 |
| Centering, before the fixes / after | **0.51** / 0.28 | 0.23 / 0.11 | 0.15 / 0.07 | 0.09 / 0.03 |
| Test, before / after | 0.04 / 0.04 | 0.37 / 0.28 | 0.41 / 0.22 | **0.66** / 0.48 |
| All kinds, equal weights | 0.46 | 0.45 | 0.50 | **0.63** |
| All kinds, best schedules, before / after | **0.64 / 0.59** | **0.54 / 0.53** | **0.68 / 0.65** | **0.76 / 0.71** |

The cohorts have 1,000 train and 150 test patients per hospital. The first two rows flatter the observer, since the model stands still and the other hospitals
never miss a round. The others are what these schedules reach, not bounds. Several jobs on the same records were not measured, and reveal more.

### Closed

1. **A forged spent cost.** One snapshot told the others that they had spent 1e-9 of the test split. They then afforded two attempts at weights 0.79 and 0.56 under a limit of 1,
   and the difference was the target at 1.2 times a round's noise, not 2.2. Any spent cost now counts as a whole first attempt.
2. **A forged budget.** A budget below the signed one was accepted. Raised in steps, it renews the repeats' allowance (1.9 times the noise, by calculation). It must now equal the signed one.
3. **A plan without an encoding.** Each hospital then derived a step from its own model. With a forged `adaptive_step`, that was 1e6 against 0.87 under one task, so the others
   would send only zeros and noise. It also needs the next fault, as a plan has one model. Such a plan is refused.
4. **A snapshot during the draw of pads.** The model was compared with the plan only at `Open`. If the pads took longer than a new computation, a hospital masked an update
   on any model with the same task. Opposite constant models give opposite curves, so one statistic sum would separate the target's weight from the others'. A snapshot that replaces the model now cancels the upload.

The repeats of a centering or test round also share a sixth of its cost, not a quarter. That took `lying_schedules.py`'s worst figure from 0.52 to 0.47. The first repeat keeps its weight;
the second has 0.18 instead of 0.25.

### Open

Five attempts at a limit of 0.001 cost nothing and halve the others' weight, and forged stale rounds take it to an eighth. The first plan was to narrow the
[weight limit](weight-limit.md)'s range. That would not help training: on a constant ancestor with logit 25, hospitals send the same vector, to a median distance of 4e-5 or less,
so the others drop out at any weight. Only refusing stale updates, and so slow sites and overlap, would prevent both, and would still leave 0.63 from all kinds together.

So in training only the hospital bound B protects against liars. Halving it gave 0.47 for 0.64 at equal sizes, and 0.54 with the validation rounds, before any test round. It cost 0.012 of AUC
on the X-rays, 0.016 at 3% and 0.017 with 14 labels (six jobs each), where 0.005 is allowed. B stays, and the manual gives the figures.

## A patient's sensitivity

Each trial adds a patient with 1 to 5 images, at random rows among 1 to 1,030 others. Features include NaN, infinity and scales from 1e-30 to 1e30. Parameters have scales from
1e-17 to 1e6, almost equal pairs of units, or a distant center. The plug-in aborts, hangs or changes its state on the added record. No other patient's score changed by a bit.

| Largest change of the values, 1 and 14 labels | Trials | Centering | Training | Evaluation | Calibration | Test |
|---|---|---|---|---|---|---|
| Built-in head | 9,894 | 1.00 | 0.51 | 0.96 | 0.94 | 0.96 |
| Module with GELU and LayerNorm | 969 | 1.00 | 0.90 | 0.90 | 0.92 | 0.96 |
| Plug-in, whose training is charged for 2 | 22 | | 1.42 | 0.69 | 0.73 | 0.75 |

The manual's hospital epsilons were computed again: 7.0, 16.7, 57.5 and 169.7.

## The report

376 whole jobs ran through `benchmarks/report_coverage.py`, with new seeds and two new populations. "Mixed" has heavy tails, 30% invisible findings, 3% look-alikes and 1 to 4 copies
of each test image. "X-rays" resamples the real features. There are 150 test patients per hospital, and hospitals differ in size and prevalence, not in their scanners.

| Population, labels, prevalence | Jobs | AUC's coverage | Lowest other coverage | AUC intervals within 0.08 |
|---|---|---|---|---|
| Mixed, 1, 20% to 60% | 100 | 0.97 | 0.92, AUPRC | 0.99 |
| X-rays, 1, 20% to 60% | 160 | 1 | 0.93, Brier score | 1, of the first 40 |
| Mixed, 1, 2% to 20% | 60 | 0.97 | 0.96, Brier score | 0.28 |
| X-rays, 1, 2% to 20% | 40 | 1 | 0.95, Brier score | 0.95 |
| Mixed, 14, 2% to 60% | 16 | 0.93 | 0.93, sensitivity | 0.54 |

The second row's Brier score covered in 35 of the first 40 jobs, so 120 more were run, with 113. Calibration lowered no AUC in any job. Neither did it in the CSV that
`padsum predict` printed for the 624 test X-rays, with 12 models and prevalences of 0.01, 0.5 and 0.99.

## The proof

This was a reading of the code, and no counterexample to the theorem was found. Faults 3 and 4 concern the sums, which it leaves out.

| Change | What a hospital does |
|---|---|
| Nonce commitment | It takes the depth from the plan and the leaf from its own ID. Leaves and inner nodes have different prefixes. One nonce is drawn per state machine. |
| MAC per holder | It covers purpose, plan hash, both IDs, skips, key ID and tag. Only a sender's first authentic part counts, and a list needs one from each member. |
| Key agreement | The key hashes both public keys. An invalid key gives a random secret. A colluder that enrols another's public key cannot compute its MACs. |
| MAC confirmations | Only holders count, once each, and more than (n + T) / 2 are needed on the list that this process confirmed. |
| One upload, two aggregators | It sends the stored message again, and never masks twice. |
| No fsync before `Confirm` | A restarted process has a new nonce, so it cannot accept the plan. A round ID is not accepted again after a timeout. |
