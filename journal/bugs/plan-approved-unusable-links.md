# `padsum plan` approved links on which no round was ever saved

**Found** by an independent test of the rounds, by a model. With 12 hospitals at 8 B/s, the plan advised `coordinate_fraction =
0.02`, and the centering round never opened. At 28 B/s it approved a round every 780 s, and none opened either.

**Cause.** The plan had a model of its own in two places. It simulated only training rounds, but statistic rounds are neither
compressed nor in the narrow field. And it took the last 30 s of key as unusable, although the leader raises a paced round's
timeout to a quarter of the lifetime.

**Fix.** The plan asks the leader's own `Timing` for the timeout. If a statistic round has larger pads than a training round, it
simulates that too, and requires its key within the usable lifetime, though not within the cadence.

**Cost.** One more simulation per scheme for small or compressed updates.

**Test.** `test_cadence_whose_key_expires_before_the_rounds_timeout_is_not_approved` and
`test_links_that_never_hold_a_centering_round_are_not_approved`.
