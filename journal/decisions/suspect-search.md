# Finding hospitals that spoil sums

## Problem

A hospital whose uploads pass all of their own checks can still make the sum wrong, or impossible. The leader
[halved a set of suspects](faulty-hospitals.md), and only for wrong sums. A hospital that always sent random bytes therefore
stopped learning, and its rejected sums used up the job's rounds. With two hospitals faulty in 30% of the rounds, halving
suspended a healthy one in 655 of 1,000 trials.

## Design

**Random exclusion.** After a failure, each plan excludes hospitals by independent draws. For a healthy hospital the outcome
is independent of its own draw, so its likelihood ratio is a martingale, whatever the others do. A threshold of
hospitals / 1e-4 bounds false suspensions per search. Heuristic beliefs choose the probabilities, and affect only the speed.
Excluded hospitals still hold pads. Exclusions pause while a failure is less likely than 3%, and a successor inherits the suspensions.

**Probes.** Not counting rejected rounds is not enough. Their sums are revealed, so they cost budget, and a search takes about
70 rounds, more than a short job has. While a failure is likelier than 20%, the plan has [weight limit](weight-limit.md) 0:
healthy hospitals send noise, pay nothing, and the sum is checked but not applied. After 40 passed probes without a suspension,
real rounds resume, since the fault may be nobody's.

**A sharper check of statistic rounds.** Their norm bound is near the norm of random bytes with 40 hospitals, and far above it with
400. The repeats of a statistic differ only by noise, so their scatter is checked too.

## Results

The search alone, with an eighth of the hospitals absent and at least 14 left:

| Hospitals, faulty, fault rate | Trials | Healthy suspended | All found | Real rounds lost | Probes | Rounds until found |
|---|---|---|---|---|---|---|
| 40, 1, 100% | 60 | 0 | 60 | 1.1 | 39 | 42 |
| 40, 2, 100% | 1,000 | 0 | 1,000 | 1.2 | 71 | 74 |
| 40, 2, 30% | 1,000 | 0 | 1,000 | 42 | 46 | 358 |
| 40, 4, 100% | 60 | 0 | 60 | 6.2 | 152 | 169 |
| 1,000, 2, 100% | 15 | 0 | 15 | 3.9 | 75 | 88 |
| 40, 3, 5% | 15 | 0 | 0 in 1,500 rounds | 95 | 23 | |
| 40, none; one wrong sum | 60 | 0 | | 0 | 2.5 | |
| 40, none; 30% of 300 sums wrong | 60 | 0 | | 73 | 58 | |

`benchmarks/faulty_hospitals.py`, 60 rounds, two of 40 hospitals sending random bytes from the first round on:

| Data | Splits | AUC without | With | Saved rounds |
|---|---|---|---|---|
| X-rays | 24 | 0.9292 ± 0.0014 | 0.9308 ± 0.0014 | 132 |
| Synthetic, 1,000 images per site, 14 labels | 8 | 0.8492 ± 0.0002 | 0.8487 ± 0.0004 | 136 |

On running processes, `padsum demo` with 24 hospitals and two such sites saved 122 rounds, abandoned none, and reached 0.920.

## What remains

- Faults in 5% of the rounds were not attributed within 1,500 rounds, and lost 6% of the rounds, until the search was [changed](../bugs/rare-fault-never-found.md).
- A spoiled centering round is repeated at a third of the weight. That cost 24 hospitals 0.02 on a toy set with a large common
  offset, until [probes came first](centering-probe.md).
- Random bytes pass a training round's norm bound when the model is tiny and the federation large (1,000 parameters, 400
  hospitals), and any round's with control variates. [Equal copies](../bugs/garbage-within-the-norm.md) now expose them.
- A fault that scales the update, and so vanishes in a probe, is searched for in real rounds only.
