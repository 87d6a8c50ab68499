# A spoiled centering round lowers the whole job's AUC

**Found** by a model that read this journal. One faulty hospital in the centering round had cost up to 0.08 of AUC, and its test had been relaxed to the mean of three jobs.

**Cause.** A rejected sum is still revealed, so its repeat has a third of the weight. [Probes](../decisions/centering-probe.md) catch a hospital that is always faulty, but not one that fails just once.

**Measured again,** with one upload spoiled in the first real centering round. An eighth of the hospitals miss each round, so about one job in eight escapes the fault.

| Test AUC: mean (lowest) | Jobs | No fault | Spoiled | No center at all |
|---|---|---|---|---|
| Toy features with a large common offset, 24 hospitals | 60; 12 in the last column | 0.955 (0.939) | 0.953 (0.931) | 0.933 (0.902) |
| X-rays, 24 hospitals | 12 | 0.928 (0.912) | 0.929 (0.915) | 0.929 (0.905) |
| X-rays, 12 hospitals | 12 | 0.915 (0.900) | 0.917 (0.896) | 0.912 (0.889) |

The loss is 0.003 ± 0.001 on the toy data, and not measurable on the X-rays. The worst of 12 further toy jobs had 0.921, which is 0.033 below its job without a fault. A loss of 0.08 did not recur.
Each further lost attempt halves the weight, which approaches the last column.

**Why the rest stays.** A coordinator can report any centering sum as spoiled, and no hospital can check that. It would then have two sums whose lists differ by one hospital, and their difference is that hospital's
feature sum and patient count, at the weight of the repeat. So that weight cannot rise without revealing more. Splitting the round into several small ones gives the same differences. The spoiled sum is no help either: random bytes have
ten times the deviation of its noise, and the repeat 2.8 times.

**Tests.** `test_job_learns_although_a_fault_passes_the_probe_and_spoils_the_centering_round` limits each job by itself, and so again does `test_hospital_that_always_sends_random_bytes_is_suspended_and_the_job_learns`.
`test_fault_that_passes_the_probe_leaves_the_centering_round_its_weight` is an expected failure.

Since 0.5.0, no such repeat exists: a spoiled round [gives no statistic](lost-feature-statistic.md).
