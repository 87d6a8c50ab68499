# Limits on the accuracy of one job with fresh noise

**Found** by CI: `test_one_hospitals_clip_symbols_do_not_inflate_the_step` saw an AUC of 0.924 against its limit of 0.93.

**It was no rare chance.** The test's job, with 200 noise seeds each:

| Code | Mean AUC | Deviation | Lowest | At or below 0.93 |
|---|---|---|---|---|
| 0.3.0 | 0.956 | 0.008 | 0.922 | 1 |
| With the [class contrast](../decisions/class-contrast.md) | 0.944 | 0.009 | 0.915 | 17 |

So that privacy fix costs 0.012 here, and it stays. With the same seed, the AUCs with and without the faulty hospital were equal in all 400
jobs: the limit had measured the noise, and not the fault.

**Fix.** The test runs three seeds, each with and without the fault. It keeps both old limits, and also requires the same AUC within
0.001 and, under the default privacy, the same step in every round. A wrong guess was that this equality holds for any job with privacy: with
`hospital_level = "off"` the step adapts.

**The other limits on noise.** `tests/conftest.py` now seeds the noise of every test and module fixture in the test's own process. No
limit changed. Daemons in other processes keep the system's randomness, because a way to seed them would be a way to remove a hospital's noise.
