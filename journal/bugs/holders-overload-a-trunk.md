# Paced jobs chose holders that overloaded a trunk

**Found by** an independent test of many jobs on shared trunks, by a model.

**How it showed.** `padsum plan` said that 13 paced jobs need 134% of a trunk, but 38% once another trunk had twice its rate. The linear program needs 46%.

**Causes.** The first guess was the prices, but those had chosen well. Rounds of one region's hubs then won over the priced choice by a slightly better yield.
With a long interval all senders join such a round, so it was merely a round whose holders are all behind the trunk.
With other rates, a round planned 12 skips to spare the trunk, but needed all links to span, and took 63 s of it instead of 35 s.

**Fix.** Regions are not tried if the priced round has all senders and keeps the interval. A paced round is valued by what its packing takes from the groups.

| Trunks, KB/s | Bound with two spares | With the first fix | With both |
|---|---|---|---|
| 80, 32 | 48% | 47% | 47% |
| 60, 24 | 63% | 64% | 63% |
| 55, 64 | 68% | 104% | 71% |
| 160, 20 | 52% | 56% | 56% |
| 50, 20 | 76% | 76% | 75% |

Each row has other cohorts. The original scenario now needs 58%.

**Test.** `tests/cli/test_plan_with_trunks.py`.
