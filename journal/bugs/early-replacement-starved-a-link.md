# On a scarce shared pool, early replacements starved a link

**Found by** an [independent check of the turns on a trunk](../decisions/check-of-trunk-turns-and-locks.md), by a model, which saw it in one of two runs and suspected stalled processes.

**How it showed.** Twelve hospitals with two hubs had devices of 20 KB/s, whose key was usable for 21 s. A round took 15 s of a hub's device. Of two unpaced jobs beside a paced one, one or both saved no round in 170 s, without any fault.

**Cause.** A trace of the stocks showed one link without a pad for 40 s, while the others held up to two pads. A buffer replaces its key up to 5.25 s before it stops counting. With their margin, those replacements took the device's whole rate.
Each link draws every 3 s, so the one that followed another's draw always found the pool empty. "The emptiest buffer first" orders only the links of one hospital.

**Fix.** In a group, key that can await the link's next refill is replaced only from the stock above 3 s of the group's rate. A full store has no such reserve.

| Code | Rounds of the two unpaced jobs in 170 s, in each run on three busy cores |
|---|---|
| Before | 1 and 1; 0 and 0; 1 and 0 |
| The leader's pause from 50% of a lifetime's key, instead of 75% | 1 and 2. The paced job drew during the pauses |
| No replacement of usable key from the reserve | 2 and 3; 3 and 3. Some link was nearly always between its expiry and its next draw |
| Fixed | 3 and 3; 3 and 3; 2 and 2 |

The paced job saved three rounds in each run.

**What remains.** The device would allow about four rounds of each job. In the 13 s before the paced job is due, it fills its buffers beside an unpaced job's, so that one's key can expire. The unpaced jobs' longest gaps were 60 to 93 s.

**Test.** `tests/keys/test_early_replacement.py`. `test_devices_fill_their_buffers_for_a_round_near_the_limit_of_a_trunk` still passes.
