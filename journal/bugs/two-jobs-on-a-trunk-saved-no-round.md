# On devices, two jobs that each fit a trunk saved no round

**Found by** an independent check of the sites' records and the trunks, by a model.

**How it showed.** Two accepted jobs shared a trunk whose key was usable for 21 s. Neither saved a round, without any fault.

**Cause.** Each link's buffer was filled for the next rounds of all jobs together. Their sum exceeded the trunk's key of one lifetime, so the first buffers expired before the last had a pad.

**Fix.** If the rounds together take over 75% of that key, a job withdraws its demand while an earlier job waits for key, in the allocator's order. A paced job also withdraws it until its due time is as near as its key takes.
The first attempt had only the first rule. The paced job then kept its buffers full all the time, and the unpaced one still got nothing.

| Seconds of the trunk per round | Saved rounds before | First rule | Both rules |
|---|---|---|---|
| 12 and 12, unpaced | 0 and 0 in 150 s | 5 and 6 | 6 and 6 |
| 20 and 20, unpaced | 0 and 0 in 240 s | 4 and 4 | Not run |
| 12, beside 12 at an interval of 40 s | 0 and 0 in 170 s | 0 and 4 | 7 and 4 |
| 20, beside a small job at 10 s | Not run | 4 and 17 | 4 and 17 |

These are single runs on shared cores.

**Cost.** On such a trunk, a paced round can open later within its interval.

**Tests.** `test_devices_fill_their_buffers_for_a_round_near_the_limit_of_a_trunk` with two jobs, and `test_paced_round_leaves_a_scarce_trunk_to_others_until_it_must_draw`.
