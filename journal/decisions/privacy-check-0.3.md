# Independent check of privacy in 0.3.0

A model that wrote none of the code tried its own estimates of a hospital's case mix, repeated the checks of sensitivity and of the report with
new data, and compared the changed proof with `protocol/hospital/`. A patient's guarantee and the report held. Four ways to isolate a hospital were
closed. **The limit of 0.5 on what lying coordinators learn of a case mix is missed:** they reach 0.53 to 0.71. [class-contrast.md](class-contrast.md) has the later changes.
A [second check](#second-check-the-class-contrast) covers them.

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

## Second check: the class contrast

Another model that wrote none of the code checked the class contrast and the weight jitter of 9f232d6, in simulation. Its scripts are not in the repository.

| Limit | Result |
|---|---|
| A patient's sensitivity of 1, and the accounted noise | Hold |
| Correlation of 0.3 in a correctly run job | Holds: at most 0.20 |
| Correlation of 0.5 with lying coordinators | **Missed:** 0.54 to 0.67 for one rare label if a model can recognize the hospital's scanner, and 0.58 to 0.60 for one chosen label of 14 |
| Loss of 0.005 in test AUC | Holds after 60 rounds; undecided for 14 labels after 300 |

### Cohorts

Hospitals are drawn independently, with 1,000 to 2,000 train patients and 15% as many in each other split. Their log odds per label have a deviation of 0.7. Each of 48 features has a
*scanner offset* per hospital, whose deviation is given in units of the patients' deviation. The 14 labels have nominal prevalences of 0.5% to 18%. With *comorbidity*, a patient's log odds share a
term of deviation 0.8. Each correlation is with the surplus of positive cases, over 700 hospitals outside of the regression's fit, so its standard error is at most 0.038, and 0.025 at 0.6.
Correlations with the prevalence differ by at most 0.02. Values come from `compute_values` and `jitter_label_weights`, and the Gaussian noise is added to their sum.

### A model that recognizes the scanner

The jitter of the other 25 participants hides a weight only while their rows are parallel to the target's. A linear model, fitted on 30 unlabelled images from the target's scanner, gives the target's
images a high logit and all others a low one. The target's curves then have the opposite sign. A row has one factor, so its weight column cancels the others' curves together with their jitter.
This needs one sum with everybody listed, and no absence, repeat or stale update. Only the noise and the target's own factor remain. The estimate is a cross-validated linear regression on the
first three columns and the two curves' means.

| One label | Scanner offset | Test sum | Three calibration sums | Both | With training |
|---|---|---|---|---|---|
| 2% | 1.5 | **0.62** | 0.45 | **0.66** | **0.67** |
| 3% | 1.5 | **0.62** | 0.41 | **0.64** | **0.65** |
| 5% | 1.5 | **0.54** | 0.23 | **0.54** | **0.54** |
| 30% | 1.5 | 0.15 | 0.16 | 0.15 | |
| 3% | 0.5 | 0.49 | 0.32 | 0.50 | |
| 5% | 0.5 | 0.43 | 0.24 | 0.43 | |

Controls with permuted surpluses are within 0.01 of 0. Neither 14 labels nor the offsets of real scanners were measured. More jitter at the other participants cannot help; a lower largest weight or more noise
would, at the cost of the report's intervals.

### A fitted head

Adam fitted a head of 8 units per label, with a distant center, to minimize the error of a linear estimate on 600 other hospitals. It used a differentiable approximation of the contrast. The noise is
that of a target isolated for its whole training budget, 0.61, or twice that for equal weights and absence from half of the rounds. The first is calculated, and no schedule was run to reach it.

| Training rounds alone | Isolated | Equal weights |
|---|---|---|
| One label: 1%, 2%, 3%, 5%, 30% | 0.31, 0.27, 0.23, 0.10, 0.00 | 0.17, 0.14, 0.12, 0.05, 0.00 |
| 14 labels, one model for all: mean, highest | 0.21, 0.35 | 0.12, 0.20 |
| 14 labels, all aimed at the label of 18%, scanner offset 0.5 or 0 | **0.58, 0.60** | 0.41, 0.42 |
| The same without comorbidity | 0.36 | 0.24 |
| All aimed at a label of 5%, random start | 0.16 | 0.10 |

With comorbidity, a detector of label k has the contrast P(k | j) - P(k | not j) in each other label j, which follows k's prevalence. These are lower bounds: the first fit stayed where every hospital
reaches the norm bound and gave 0.17, a smooth bound gave 0.47, and a start from that detector 0.58.

### A correctly run job, and the earlier estimates

The target misses the first or the second half of a job, and the observer compares the halves, on models of a real run. It is told the other hospitals' drift. Training and evaluation sums together give
0.15 at 2%, 0.08 at 5% and 0.02 at 30%. With 14 labels the mean is 0.12 and the highest 0.18. The other statistic rounds occur once, so they give no difference.

| `weight_schedules.py --first-seed 9100` | Five dropouts | Down for half of the job | Best lying schedules |
|---|---|---|---|
| 5%, equal sizes, 6 splits | 0.09 +- 0.03 | 0.14 +- 0.03 | 0.40 +- 0.02, before 0.71 |
| 3%, 8 splits | 0.13 +- 0.03 | 0.20 +- 0.03 | 0.34 +- 0.04, before 0.53 |

Its run with 14 labels ended without output, and the X-rays and `lying_schedules.py` were not repeated.

### Sensitivity, noise and secrets

| Largest change of the values, 1 and 14 labels | Trials | Centering | Training | Evaluation | Calibration | Test |
|---|---|---|---|---|---|---|
| Built-in head, random forged models | 1,524 | 1.00 | 0.63 | 0.80 | 0.92 | 0.94 |
| Built-in head, hill climbing on records and model, also 2 and 3 labels | 55,500 | | 0.85 | | | |
| Linear module, and one with GELU and LayerNorm | 514 | 1.00 | 0.91 | 0.80 | 0.92 | 0.94 |
| Plug-in, whose training is charged for 2 | 8 | | 2.00 | 0.51 | 0.54 | 0.64 |

The added patient has several images, in the random trials also with NaN, infinite and extreme features. It makes the plug-in abort, hang, change its state or reverse its update. No other patient's score changed by a bit.

Sums of 10, 26 and 36 real contributors have 1.01 to 1.03 times the accounted deviation in every kind of round. The budget of 2.7756 gives epsilon 7.9999 by the Gaussian mechanism's exact formula.
In 150 random schedules of 250 attempts, with forged versions, spent costs and weight limits, the uploads cost at most 0.999 of the budget in training, 0.91 in validation and 0.75 in the test.

The jitter is drawn for each upload under a new key from the operating system, and is not stored. So only the budget prevents averaging; 200 sums at low limits gave at most 0.26. After a crash, or a lost
disk with a true log, a hospital declines a second test upload at full weight. After a lost disk with a forged log it sends one, with a new factor. The threat model excludes that case.

### Accuracy

Each job has 40 hospitals, two dropouts and 8 units per label, and is scored on 40,000 new patients. Both versions get the same records.

| Cohort | Rounds | Jobs | 857656b | Change at ce4ec59 | At 72afa81 | At 8eb6916 |
|---|---|---|---|---|---|---|
| 2% | 60 | 6 | 0.721 | +0.149 | +0.152 | |
| 5% | 60 | 6 | 0.831 | +0.049 | +0.051 | |
| 30% | 60 | 6 | 0.879 | +0.004 | +0.005 | |
| 14 labels | 60 | 4, 10, 6 | 0.859 to 0.864 | -0.0035 | -0.0047 +- 0.0005 | -0.0037 +- 0.0007 |
| 14 labels | 300 | 2 | 0.864 | | **-0.0053** | |
