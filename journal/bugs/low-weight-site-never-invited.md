# A restarted hospital was never invited while another had no key

**Found** by an independent test of the rounds, by a model. With exactly `min_participants` hospitals that had key, one crash
stopped the job.

**Cause.** The crash forfeited a reservation and lowered that hospital's weight. The leader left it out because enough others were
connected, with or without key.

**Fix.** The rule that gives up exclusions after they have long left no feasible round now covers low weights too. The plan's
weight limit falls instead.

**Cost.** Each such round first waits for that timeout, and has the lower weight.

**Test.** `test_hospital_with_a_low_weight_is_invited_if_the_others_lack_key`.
