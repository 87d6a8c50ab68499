# `padsum plan` approved links on which the first training round never opened

**Found** by an independent test of slow links, by a model. For 12 hospitals and a cadence of 780 s, the plan approved 33 B/s. A cluster on those links saved no round, because its key expired first.

**Cause.** The plan sized all pads for the steady field, here of 5.4 bits. A leader without a saved sum assumes twice the noise, here 6.1 bits, and only a saved sum narrows that.
[An earlier fix](plan-approved-unusable-links.md) had covered only the timeout and the statistic rounds.

**Fix.** The key of a round in that first field must also fit into the usable lifetime. The plan takes the field from the leader's own `WidthController`, and scales the simulated period by the ratio of the sizes.

**Cost.** Where the lifetime is the limit, the lowest approved rate rises by about 13%. In the example it is 38 B/s, although 36 B/s saved a first round too.

**Test.** `test_links_that_never_hold_a_leaders_first_training_round_are_not_approved`.
