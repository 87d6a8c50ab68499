# Recovery as a checked property

**Problem.** 20,000 seeds passed on 0.2.0, although an outage of 5 s stopped a sparse federation for good. The progress
check had three blind spots. Its 10 to 14 hospitals with a minimum of 10 left the planner no choice of holders and spares.
At most 6 links were dead. And one round within 45 s counted as success, at any rate.

**The property** (`tests/simulation/recovery.py`) runs 24 to 32 hospitals, with up to 40% of the links dead, paced or not.
Each federation is its own yardstick: ten rounds without faults give its period and rate. A fixed limit was rejected,
since the periods range from 0.9 s to over 5 s. After the last fault, a new round must be saved within 15 s plus two periods,
and the next ten periods must save 70% of the earlier updates. The 15 s cover a recovery of all replicas.
Two faults are new: a third of the sites hang together, and half of them lose one key server.

Faults that quarantine a link or suspend a hospital are left out, because they last for minutes by design.

**On 0.2.0** it fails 6 of the seeds 12 to 71:

| Seeds | Result | Cause |
|---|---|---|
| 18, 33, 37 | No round, or 9% of the rate | The planner demands more key than sparse links can hold |
| 15 | No round; "backing off after 9 abandoned rounds" | Links that report stock but fail their draws |
| 12, 22 | 66% and 68% of the rate | Not examined |

A seed takes 15 CPU-seconds, so the tests run only a few, and the others keep their small federations.

**Two faults of the property itself.** When participant lists became bitmaps, it silently counted rounds instead of updates.
And two seeds "resumed at half of the rate" because the leadership had moved from a machine with 1 ms of latency to one with
20 ms. The coordinators of one run now have the same latency. The limit behind that stays: no leader hands over for latency alone.

**At `8833d40`** 3 of 240 fresh seeds fail (5015, 5216, 5255), each at 69% of the earlier rate against the limit of 70%.
All three resumed within 2.1 s. Two then lost a round, and the third had an unusually fast baseline. The limit was left as it is.

**Their causes.** Two were one fault of the system. A hospital's update is usable while its base is current, or for
`max_staleness_s`. After an outage, hospitals reported old updates as ready; the next version and the next plan then arrived
together, the version expired the updates, and 7 or 28 declines lost the round. A hospital now withdraws and recomputes an
update in the last quarter of that time, and offers an older one only while no round is active. The first version of that fix
was never sent to the leader, because a status that is not ready was taken for a claimed update, and its test passed because
training took no time there.

The third had a cause in the choice of overlap and spares. It lowers the rate only, and its changes were [left out](unmerged-branch.md).

## Small federations

The property missed the worst stalls of 0.3.0, since its federations had many hospitals to spare, and its nodes failed cleanly. `small_federations.py` adds one hospital or none to spare,
key devices, slow lines, hung calls and disks, and faults that last. It finds three of those stalls when they are planted again, and found [a new one](../bugs/one-direction-hid-a-stopped-link.md).
After that fix, the seeds 0 to 99 passed, at 13 CPU-seconds each.

- With the tiny model, the planner's reserve per pad exceeded the pad, so no key rate was both scarce and sufficient. That profile has a model of 400 values.
- Five periods hold three rounds or four at nearly the same rate, so the measurement ends at a saved round.
- The planted stall of a device showed only when it refused `dec_keys`, in unpaced rounds. Refused `enc_keys` stalled none of 13 runs, for a reason that was not traced.

## Fresh seeds for 0.4.0

Five fail, of 6000 to 6159 with `--recovery` and 100 to 149 with `--small`. No limit was changed.

| Seed | Result | Cause |
|---|---|---|
| 6122 | No round | With wrong clocks, coordinators that return after a forced recovery wait for a second `padsum recover`, and the status says so. The other seeds' operator follows that advice, and now this one does too. Rounds resume after 4 s |
| 6045 | 61% of the rate | The baseline includes a burst of four overlapping rounds in 1.2 s. Otherwise rounds are about 1.5 s apart, before the faults and after |
| 6105, 6129 | 68% and just under 70% | A burst of overlapping rounds at the window's edge. The next window has 97% and 131%, and ten windows average 94% and 101%. In 6105, three rounds are open when the window ends |
| 148 | 68% | A leader whose disk hangs resigns 22 s later, within the measurement. With devices that destroys the buffered key, and gave a gap of 5 s. Two rounds also [lacked a pad](../bugs/small-pads-overdrew-buffers.md). Since that fix, this seed hangs a follower's disk instead, as an independent check by a model noticed. The test now selects the leader: 1 of 22 seeds resumes at 69%, and is an expected failure |

## One `padsum recover`, whatever the clocks?

After seed 6122, the property's operator repeated the recovery whenever the status advised it. That hid any recovery that accepts too little, so the
repetition is removed again. The system cannot meet this for every seed, because `--recovery` draws each reading of a wall clock at random. Two histories
of the coordinators X, Y and Z start from one log that excludes Z, and the hospitals end with old disks:

| | First | Then |
|---|---|---|
| A | X and Y restart, and save round r | Y gets its earlier disk. The operator recovers on Y and Z |
| B | The operator recovers on Y and Z | Y gets its earlier disk. X and Y restart, and save round r. Y gets its recovered disk back |

All then restart. The disks differ only in their times, which say nothing under such clocks. One recovery suffices in A only if X drops r. In B, that
drops a saved round without a later recovery, which the documents rule out. So the replicas wait in both.

| Option | Verdict |
|---|---|
| Ignore the times | Loses r in B. The exhaustive search finds that planted bug, `any_recovery_accepts_later_losses` |
| Ignore them while a majority of the processes has run since the recovery | Not built. It would help until the next restart, but not after an interrupted recovery, and adds a second rule for dropping saved rounds |
| Let the leader of the forced generation commit a later date for its recovery | Not built. While that generation lives, some majority has run in it at every moment, so no other log can have saved a round since. It needs a new entry type, and a leader that waits for that commit instead of leaving the generation |
| Correct clocks in `--recovery` | A lighter workload, so it was not done |

A fresh seed can therefore fail with the status "that the other lacks". `test_wrong_clocks.py` separates two cases, both of which need a disk whose lost rounds are dated after the recovery and known to no hospital:

- **After a restart of all, it is inherent.** A passing test runs A and B. In both, r precedes the recovery by term and by ID and follows it by time, the replicas wait, and X keeps r.
- **While the recovered coordinators still run,** as in seed 6123, it is not. That case was a strict expected failure, and has since been [fixed](../bugs/clock-ahead-cost-second-recovery.md) by a stricter form of the second option.
