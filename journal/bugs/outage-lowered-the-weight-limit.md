# After an outage, one hospital's low weight became the round's limit

**Found** as a lead by an independent test of the privacy budgets, by a model, and confirmed with a scripted leader.

**Cause.** [Exclusions that block all rounds are given up](low-weight-site-never-invited.md). That rule counted any long wait for hospitals or key, so after an outage the next round
invited a hospital with almost no budget, and scaled every update down to its weight. Suspected hospitals returned too.

**Fix.** Giving up is a trial. If no round is feasible with all hospitals either, the exclusions return, and the wait starts again.

**Cost.** An outage that ends during a trial still has the old effect. A trial lasts for one decision, and follows at least 3.2 s of waiting.

**Test.** `test_outage_does_not_make_one_low_weight_the_limit_of_the_next_round`.
