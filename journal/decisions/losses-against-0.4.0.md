# Two scenarios that were slower than 0.4.0

**Problem.** No scenario may lose over 3% against `ac01ed3`. On idle machines `field_network` had lost 6% (102,348 against 108,792 updates/h), and `crashes` 5%
(74,340 against 78,340). Both had fewer rounds of the same size.

Real clusters could not show why: at a load of 95, 70 s of `field_network` saved 0 rounds with the release and 7 with the new code. Both losses appear in virtual time, which no load affects.

## `field_network`

The model was `tests/simulation` with 40 hospitals, 150,000 values, and the scenario's rates, lines, training times and faults; the daemons and key clients were real.
A run of 100 s takes 200 s of CPU time. One seed's result moves by about 1.5% with any change, so differences below 1% between rows mean nothing.

| Code | Updates/h with four seeds | Mean |
|---|---|---|
| `ac01ed3` | 104,184; 108,072; 105,732; 102,456 | 105,111 |
| `76870cbd` | 101,376; 100,512; 97,992; 101,160 | 100,260 |
| With only stock reports every 0.4 s instead of 0.8 s | seeds 2 and 3: 102,672; 102,456 | +3.3% |
| With only idle polls every 0.2 s instead of 0.4 s | seeds 2 and 3: 102,168; 102,168 | +2.9% |
| With the first two rules below | 99,972; 103,248; 103,860; 104,328 | 102,852 |
| Also a report after each round's draws; not kept | 100,692; 103,968; 102,348; 105,480 | 103,122 |
| With all three, and the first version of the rule for `crashes` | 103,032; 105,048; 102,888; 104,652 | 103,905 |

Key per update was equal, at 177 to 179 KB, and the first round came 0.2 s later, so it is no start-up effect. The hospitals drew 66% of the generated key instead of 70%.

Two [savings of CPU time](cpu-structure.md) had assumed that key which shows later still serves a later round. That holds only if rounds can catch up. Here a round and its
training take as long as the links need for its key, 0.8 s, so every wait is lost for good. And every returning hospital causes one: its key passes an offer, a receipt, a confirmation and a report.

**Decision.** Both savings stay where nothing waits.

- Hospitals report every 0.4 s until ten cycles after a job's last wait for key, and otherwise every 0.8 s.
- A link that has an offer, a receipt or a confirmation sends it with the next poll, within 0.2 s. Other links are still looked at every 0.4 s.
- A link with its own pool buffers for all recent rounds of its hospital again, as in 0.4.0. With the link's own use alone, a skipped link kept its surplus in the device,
  where no plan sees it. The hospitals now draw 68.9% of the key instead of 67.4%; the gain in rate is at the limit of the noise.

## `crashes`

The wrong guess was the restart: a hospital now imports 870 modules instead of 743, but in about the same time.
`scheduling/simulation.py` showed the loss without any process, as 140 rounds against 148. The [rule against waits that feed themselves](waiting-under-churn.md) kept every wait for failed
sites out of the next deadline. In `crashes` those waits succeed, and are most of the cycle, so the deadline cut them just before the sites were back.

**Decision.** Only the futile part of a wait is kept out: the time since the number of failed sites last reached a new minimum. Simulated updates/h and longest gaps, for 120 s:

| Kept out of the deadline | `crashes`, five restart times | A third down for 3 s each | A quarter down for 6 s each |
|---|---|---|---|
| Every wait | 82,344; 2.2 s | 128,970; 2.6 s | 135,015; 2.6 s |
| No wait | 84,426; 2.5 s | 129,780; 2.6 s | 141,060; 4.1 s |
| A wait that ends with no fewer failed sites | 84,426; 2.5 s | 128,970; 2.6 s | 140,880; 2.6 s |
| The futile part | 84,426; 2.5 s | 128,970; 2.6 s | 138,105; 2.6 s |

The third rule failed a test: with twelve sites down for good, each round's dropouts returned and so made every wait count.
Ignoring the measured rate of failures gained one round of the eight.
