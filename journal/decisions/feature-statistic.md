# The center and the moment are released once

## Problem

Whitening is the largest single gain for the private head: 0.648 to 0.72 at 14 labels and 2,500 patients per site. It needs the features' covariance.
Up to 0.4.0 every job had its own centering round, with repeats at a lower weight. That cannot carry over to a moment. Correlation of the best observer's
estimate with one hospital's surplus of positives (the estimators of `benchmarks/weight_schedules.py`, 40 hospitals, three seeds):

| Cohort | One sum | Two sums whose lists differ by that hospital |
|---|---|---|
| One label at 2% | 0.00 | 0.20 (0.12 to 0.34) |
| The commonest of 14 correlated labels | 0.06 | 0.82 (0.69 to 0.93) |

These are correlations over all hospitals, and [missed what one sum reveals of a large one](privacy-check-0.5.md#a-large-site-in-one-sum).

So there must be one sum, ever, even if the coordinators lie. But a dropout or a failover must not use it up.

## The release rule

A site cannot see whether a round that it has uploaded in was unmasked. The rejected options were reasoned, not built.

| Option | Verdict |
|---|---|
| A site uploads once | A failover during the uploads loses the statistic for good. |
| It uploads until it has seen a `Close` | Liars unmask with a small holder set, tell nobody else, and ask again. |
| Repeats have the same noise | The difference of two lists is then one site's values, with only its share of the noise. |
| Repeats have the same noise and the same list | Safe, but one dropout blocks the list for good. |
| Only holders record the list | Two holder sets need not intersect, and 40 hubs are no majority of 1,000 sites. |
| Every listed site must confirm | One dropout after `Close` loses it. |
| **More than (N+T)/2 listed sites record and confirm** | Chosen. It reuses the MACs of `Confirm`, and adds no round trip. |

The center and the moment share one round, since the moment of pair differences needs no center. Two rounds would have two lists and a half-released state.

Because at most one attempt is revealed, all attempts of a job cost one charge. A charge per process was the first idea; nine crashes would have spent the whole budget.
Without `JobAccount.has_trained`, liars could let training pay first and then get the statistic free.

A closed round that fails is final, so it gets more spares and the plan's whole timeout. The first version raised the survival probabilities to the power 300.
After one lost round they all underflowed, and the planner reported a key shortage for ever. They are now relative to the best spare count.

**What got worse:** a fault that passes the probes, or the loss of more holders than spares after `Close`, used to cost a repeat at a third of the weight. It now costs the statistic.

## Giving up, and approval

The model must learn deterministically that a job goes on without the statistic. A round with a weight limit below 1 does that: it is noise only, and no site declines it.
Sites that have already contributed, or have not approved, report a weight of 0, so the leader needs no state about lost statistics.
Giving up at once would have lost the statistic in most first jobs, whose hospitals are still connecting; the round waits as long as an evaluation does.

A separate job for the statistic would need a queue, and a second signature for `padsum init`. A separate approval code inside the job needs neither.

## Which encoders are one backbone

A module's key first hashed its trainer, options, tensors and initial parameters. A search over the hidden size, or a second label, then released one more center of the same features each time.
The rejected options were reasoned, not built.

| The key covers | Verdict |
|---|---|
| The image size and the feature count alone | Two unrelated encoders would share one center, which is worse than none. |
| The encoder's tensors | Adapters of two ranks start as the same function, and freezing a layer changes no output. A hash also differs with the last bit of a computed tensor. |
| **Four projections of the encoder's outputs for five random images, rounded to 0.1** | Chosen. The operator signs the unrounded values. |

The values have a deviation of about 1.2, so two unrelated encoders collide with a probability of about 3e-7. Two machines that differ by 1e-6 round differently with one of about 4e-5, which costs one more center.
The images were first uniform noise, which gave [a job another encoder's center](privacy-check-0.5.md#a-third-check-bounded-masses-the-window-and-encoders). They now differ in resolution, brightness and contrast.
Before it sums its features, a site recomputes the values under the job's parameters, and sends only noise if one differs by over 0.01. That also closes the centering round that liars could ask of a warm start.
A check at loading would have been wrong: a site's factory need not have the job's initial parameters.

## Storage

| Option | Verdict |
|---|---|
| A new log entry with a pinned blob | Pruning, backup, restore and transfer would each need a case. |
| **An array in the model** | Chosen. Every job's last model is already kept for ever. The leader copies it into a new job. |

A signed digest of a reused statistic would add little: the operator would have it on the leader's word, and no sensitivity depends on it.

Centers of earlier releases have no moment, no enforced list and no record at the sites. Counting them would leave every upgraded federation unwhitened.
Ignoring them adds one more center to those that each earlier job has released.

## Arithmetic

AUC of a NumPy prototype of the linear head; 384 features, 40 hospitals, means of three seeds, with fresh noise in each cell:

| Moment | 14 labels, 2,500 patients | 1 label, 2,500 | 14 labels, 150 |
|---|---|---|---|
| None | 0.648 | 0.692 | 0.610 |
| Whole matrix, 500 pairs, scaled by the largest possible count | 0.718 | 0.740 | 0.620 |
| Whole matrix, 500 pairs, scaled by its trace | 0.720 | 0.739 | 0.616 |
| **The same, 1,000 pairs** | 0.723 | 0.742 | 0.614 |
| The same, 4,000 pairs | 0.723 | 0.741 | 0.619 |
| Count sketch with 260; 73; 24; 5 columns | 0.720; 0.720; 0.709; 0.680 | 0.741; 0.739; 0.732; 0.707 | 0.621; 0.619; 0.620; 0.616 |

The whole matrix of 16,384 features has 134 million values. A fifth of the columns loses 0.003, so a sketch serves every size with one code path. Diagonal blocks were not
tried: the strong directions span all features. The round needs the worst-case field, since an overflow would be final. It first had the length of a training round,
and so up to twice its key, which could have stalled a job on slow links. Half the length, with only the upper triangle, still holds 384 features whole.

Whole simulated jobs of 8 rounds with one label. With ten patients per site, the moment's effect has either sign, and is within 1.6 standard errors:

| Data; hospitals; train patients in all | Seeds; standard error | Center and moment | Center | Neither |
|---|---|---|---|---|
| Synthetic; 12; 120 | 100; 0.007 | 0.665 | 0.679 | 0.648 |
| X-rays; 12; 120 | 100; 0.010 | 0.731 | 0.715 | 0.706 |
| Synthetic; 40; 6,000 | 6; up to 0.010 | 0.844 | 0.793 | 0.780 |
| X-rays; 40; all | 6; up to 0.005 | 0.929 | 0.930 | 0.928 |

One diagonal value can be 100, where int8 with shared noise reaches 13. Repeats, as in evaluations, do not fit. A Hadamard transform spreads it, and a few zeros
in each block expose garbage.

LAPACK's bits differ between CPUs, and the training step needs the directions inside the hashed model. `eigenpairs.py` uses only elementwise operations: 0.2 s once, at
384 features. Its digests were equal under three OpenBLAS kernels, on one x86 machine.

## Independent check of the quorum for cohorts

A model that had written none of it derived `protocol/releases.py` again. **It holds.** Of a list, at least (N + T + 5) / 2 - T honest sites have confirmed it, and at most (N - T - 5) / 2 others are on it, which is the margin of 5.
A site that has confirmed list k has a weight of at least |c_k| less the |c_j| of its other lists, and adding that up gives the bound for any combination.

In the code, a holder counts only listed sites' MACs on its own list's digest. It cannot check `site_count`, but it subtracts an honest pad only under a plan whose contributor has. A listed site sends its MACs only after the record is durable,
and one lock orders that against its next upload. One charge covers all of a job's attempts only while its cohort and statistic key stay the same, which [hospitals now enforce](patient-budgets.md#independent-check).
