# An independent check of privacy in 0.5.0

A model that wrote none of the code read the proofs against it, and searched for counterexamples. The claim: a patient keeps epsilon 8 per job, and the lifetime budget, even if all coordinators lie.
Of its own repairs, only the moment's pair rule has had [a second check](#a-second-check-both-kinds-of-pairs).

## Method

- **Class contrasts.** Hill climbing over class masses, directions, missing labels, one to three images and arbitrary model factors, with 1 to 14 labels: 480,000 pairs of data sets at K = 28, and 160,000 at K = 17.
- **Whole jobs.** Two real contributors with ledgers on disk, whose data differ by one patient, got the same forged schedule: versions in any order, forged parameters, centers, moments and costs,
  restarts, and rosters of 12, 14 and 40. It covered the head, modules and opaque trainers, all levels, blocks, 4 and 2 bits, and non-finite features. The squared distances of their values,
  in units of the noise, were compared with the charges: 393 jobs, 13,818 uploads. A first run showed ratios up to 6.8 in statistic rounds, because the two sites had drawn different secret factors. That was an error of the check.

## Verdicts

| Claim | Verdict |
|---|---|
| Class contrasts have sensitivity 1 | Holds. Each step of the proof was derived again; the highest found is 0.997 |
| Gradients, whitened modules, failure signals, hospital-level statistics, `"vector"`, blocks, warm starts | Hold. No job cost more than its ledger (at most 0.995), no upload without blocks more than its charge (0.9995), and no ledger exceeded its budget |
| The center and the moment have sensitivity 1 | Holds, by reading and the existing tests of the coupling |
| All attempts at the statistic cost one charge | **Failed** across a large change of the roster; repaired |
| Admission, closing, recovery and restarts keep the lifetime budget | Holds with one current ledger, by reading. Accounts of earlier releases are closed, so their statements cannot be replayed |
| A job's epsilon covers a reused statistic | Only with honest coordinators and unchanged splits. The manual now says so |
| One sum per plan, with the replay window and uploads fixed before the draw | Holds, by reading the hospital's side |
| A statistic is approved separately, lists 75%, is recorded before a confirmation, counts if abandoned, and is reused | Holds. The 75% are of the whole roster, and a first job awaits sites as long as an evaluation does |
| It is released once per data set and backbone | **Not for a module's own encoder**; partly repaired |
| One sum reveals no case mix | **Failed** for a large site; mostly repaired |
| A hospital's epsilon from the statistic is "above 90" | Misleading. That is the center alone; the moment's norm allows 70,000 |

## A large site in one sum

Classes differ in covariance, and a site's weight grew up to 2,000 patients, where that of a center stops at 50. So any reader of the sum could estimate a large site's prevalence, in a correct job.
`weight_schedules.py` cannot see that: it correlates over all hospitals, and treats the other 25 as draws from the same population, so one sum gives at most about 0.2.

Sites were sampled from the pneumonia X-rays, with prevalences uniform in a range. The observer projects one noisy sum of 40 onto the difference of the classes' moments. Cells are the higher correlation of the linear estimate
and the means of its deciles, over 400 targets. With that direction fitted on other images, the first cell was 0.87 too, and the center of 0.4.0 gave 0.16.
AUCs are means of three paired seeds of the cohort of `benchmarks/joining.py` with 2,500 patients, at a contrast norm of 1.55. With 150 patients no rule changed the AUC.

| Kept pairs | 2,000 among 150 patients, 20% to 80% | 500 among 150 | 2,000 among 500 | 2,000 among 150, 2% to 20% | The same, 0% to 100% | AUC, 14 labels | One label |
|---|---|---|---|---|---|---|---|
| Uniform, up to 1,000 (before) | 0.87 | 0.44 | 0.51 | 0.71 | 0.90 | 0.729 | 0.744 |
| Up to 250 | 0.44 | 0.43 | 0.15 | 0.27 | 0.46 | 0.719 | 0.729 |
| Up to 150 | 0.29 | 0.27 | 0.15 | 0.16 | 0.32 | 0.712 | 0.713 |
| Half, classes in a secret order | 0.40 | 0.19 | 0.23 | 0.41 | 0.61 | 0.727 | 0.741 |
| A third | 0.19 | 0.10 | 0.05 | 0.41 | 0.37 | 0.724 | 0.736 |
| **A quarter** | 0.03 | 0.09 | 0.03 | 0.36 | 0.27 | 0.722 | 0.734 |
| A quarter, with overlapping classes | 0.23 | 0.18 | 0.14 | 0.29 | 0.41 | | |

With a secret order, the kept pairs mostly come from one random class, whatever the prevalence. A rare class that comes first is still kept whole, and that cell stayed above the aim of 0.3, until [a window at a secret offset](kept-pairs.md).
A list of 26 gives 0.44 there, a roster of 12 gives 0.49, and 200 patients among 25 sites of 20 give 0.48 under the old rule and the new one.
Sites of 500 patients pay most: 0.694 to 0.676 with three labels (one seed), which no longer beats nine in ten hospitals alone. Always keeping 150 pairs instead of 100 gave 0.684, but took the second and fourth cells to 0.33 and 0.44.
A cap that follows the typical site's size would cost less, but needs an earlier round, whose result coordinators could forge.

## Other finds

**Two sums for one charge.** Liars unmask the statistic with the records of 19 honest sites of 40, and keep the others in the job's first round. After 36 additions, 9 replacements or 12 removals, those are
three quarters of the roster, and their second upload was free: 111.5% of the budget. An account now holds the roster's counts at its first reservation, and a site declines once a second release could be possible.

**An encoder's center.** Its key covers all options and initial parameters, so each warm start released another center, and then discarded it. It no longer has that round, although liars can still ask for it, at its price.
Two heads on one encoder still released two centers, until the key [followed the encoder's outputs](feature-statistic.md#which-encoders-are-one-backbone).

## The case-mix figures

The manual's table follows from its measurements, and admits where the aims are missed. The estimators are those of 0.4.0, but the scenarios are weaker in two ways.
A correct job has five evaluations and one calibration instead of eight and four, which is realistic and was applied to both releases. The search for forged parameters is gone, although rosters below 16 read them.
A search over 24 detectors of one label gave these correlations from training alone, at the weights of 12 hospitals (equal sizes, two seeds):

| Labels | 0.4.0 | Now |
|---|---|---|
| One at 2% | 0.11, 0.28 | 0.30, 0.24 |
| 14 correlated | 0.67, 0.78 | 0.67, 0.71 |
| 14 independent | 0.08, 0.21 | **0.58, 0.55** |

The last row misses the aim of at most 0.03 more than 0.4.0, and is not repaired: every column subtracts a mean of all classes, so each can detect the chosen label.
With 40 hospitals, `weight_schedules.py` gave that cohort 0.19 over all rounds against 0.21 in 0.4.0 (two seeds), and 0.25 against 0.32 at twice the separation (three).

## The ledger's weakenings

The three in [privacy-costs.md](privacy-costs.md#why-no-guarantee-weakens) break no stated guarantee: two need the loss of all three copies, and the third only withholds budget.
The exemption for rehearsals also matches a real site that moves to a spare bundle of the same enrolment. That site starts without its earlier costs unless it sets `learning.former_hospital_ids`, as in 0.4.0.

## Not checked

Real processes; the key servers' record of draws; the unchanged proofs of rounding, of the schemes and of balanced evaluations, on which the random search stayed far below the bound; modules on pixels; Flower; timing; the log's fold of costs beyond reading; any later mechanism but those below.

## A second check: both kinds of pairs

Another model that wrote none of the code checked the moment's rule of a quarter, and the [pair contrasts](pair-contrast.md) of `dfade62`. It derived both proofs again, compared them with the code, and found no counterexample.

| Claim | Method | Verdict |
|---|---|---|
| A patient changes at most one kept pair | The exact distribution of `draw_pairs`, by enumerating its permutations, for up to seven patients in three groups, under four scaled-down rules. A linear program then looks for a coupling | Holds in all 196 cases. A planted bug that orders the groups by size failed three of four |
| The statistic has sensitivity 1 | The proof's coupling, injected into the code at its real constants: 3,763 neighbours with up to 8,000 patients, around each change of the rule. They had up to four images per patient, missing labels, single classes, non-finite features and sketches | Holds; at most 0.9999, and never two changed pairs |
| Pair contrasts have sensitivity 1 | Hill climbing before the projection, over counts, directions, ranks, missing labels, up to four images, and non-finite features and models: 166,000 neighbours with 1 to 14 labels, and K from 3 to 28 | Holds; at most 0.991. That equals 1 - 1 / 4K, the first patient of a class beside full classes |
| Both hold over a whole job | Two contributors with ledgers on disk, whose data differ by one patient, with coupled secret choices and one forged schedule: versions in any order, forged parameters, a statistic that comes and goes, retries, blocks, 4 bits, and rosters of 12, 14 and 40. 319 jobs had 5,359 uploads and 967 restarts, clean or not | Holds. No upload without blocks cost more than its charge (0.98), no job more than its ledger (0.87), and no ledger exceeded its budget |

**Neither coupling has to last beyond one upload.** Pair contrasts draw new ranks for each computation and charge each upload. The bound holds for any ranks, so they need not even be secret.
Their 24 bits can tie; the row order then decides, and removing a patient's rows keeps that of the others.
The moment's pairs must stay secret, and each attempt draws new ones. One charge covers all attempts only because at most one sum is unmasked, so the jobs above counted the worst attempt.

**Timing.** The sample bounds the mass of a pair contrast, but not its rows. With 384 features, 500 patients with 1, 4 and 8 images each took 0.006, 0.09 and 0.27 s of CPU time, where class contrasts took at most 0.01 s.
Readiness hides 0.1 s in an unpaced job, so the threat model's 4,000 images were too high for this case, and it now says so. One patient with 200 images added under 0.01 s.

**Not checked:** that the protocol unmasks at most one sum, beyond reading its rule and the site's record; the first check's other repairs; what either mechanism reveals of a case mix;
real processes; lost ledgers; another import during a job; the noise and rounding after these values; timing on the network.

## A third check: bounded masses, the window and encoders

Another model that wrote none of it checked 8bd8ea13, 54f3de7d, a6ea79a7 and aa430ecf. Nobody else has checked its one repair.

| Claim | Verdict |
|---|---|
| [Images with several findings](co-occurring-findings.md) keep the class contrasts' sensitivity of 1 | Holds. g + X \|g'\| is 1 up to X = 2W, and 2W / X above. The proof's steps bound the derivative by any image's mass, so also the others' loss. W follows the roster's size alone |
| [A window of pairs](kept-pairs.md) changes by at most one pair | Holds. The start's fraction is drawn without a record, and a new pair raises either k or m - k, never both |
| One center per encoder gives no job a wrong one | **Failed**; repaired, see below |
| An ended job's epsilon is an upper bound (by reading) | **Only while a hospital that has admitted the lost update is connected**, as the manual says. The leader drops a report with its session, so before the first such report, also after each change of the leader, the status shows the log's lower budget. Its text now says so, and a test shows it; the dashboard shows only "≤". The sites' ledgers do not depend on it |

**Searches.**

- Class contrasts before their projection: hill climbing over 204,000 pairs of data sets, with 2 to 14 labels, W of 2, 100, 225 and 300, one to three images, missing labels, arbitrary model factors, and masses up to 22,000 per row.
  The highest change is 0.996, and 0.836 in the searches that gave the added patient several findings. Only two features were used.
- The window: 3.1 million insertions at both ends of the list and around both ends of the window, for every length below 20,000 and 16 fractions. None adds or removes more than one pair.
- One replaced pair, with zero, subnormal, huge and non-finite features and every width of the sketch: at most 1 in 4,000 cases.

**A wrong center.** The fingerprint's images were uniform noise. Scaling such an image by its own range, mean or deviation hardly changes it, so encoders that differ in that option got one key, and a reused center is never checked against a site's features.
Three small random convolutional encoders with average pooling, on smooth synthetic images:

| Compared with a fixed scaling | Distance of the centers | Features' distance from their own center | Equal keys, before | Now |
|---|---|---|---|---|
| By the image's range | 0.69 to 1.15 | 0.24 to 0.28 | 3 of 3 | 0 |
| By its mean and deviation | 0.68 to 1.19 | 0.07 to 0.09 | 1 of 3 | 0 |

That cost no privacy; its cost in AUC was not measured. The five images now have resolutions from 2 to 128 and different ranges of values.
Encoders that agree on those and differ on X-rays would still share a center. The opposite error remains too: a crop moved these centers by under 0.01, and still gave another key.

**Not checked:** what either mechanism reveals of a case mix; whole jobs against their ledgers; pretrained encoders; fingerprints on a GPU.
