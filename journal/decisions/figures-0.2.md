# Figures of version 0.2.0

The measurements behind [the manual of that release](figures-0.4.md), at commit `130167d`, with the comparisons that the manual omits.

## Against version 0.1.0, alternately on 32 cores

| | `8813761` | `130167d` |
|---|---|---|
| `reference`, new seed 7771, 60 s, updates/h | 79,200, 79,200, 79,200 | 155,580, 155,700, 157,320 |
| `unlimited_key`, rounds/h | 16,680, 15,240, 13,740 | 29,520, 16,620, 19,440 |
| The same, CPU ms per update | 57, 59, 63 | 60, 72, 69 |
| The same, seconds that the virtual CPUs waited for the host | 2, 70, 122 | 3, 491, 416 |

The new commit shared its machine with `wan_unlimited_key` in the first row. Overlap needs about 14 busy cores instead of 9, so it
suffers more from a contended host. The goal of 40% less CPU per update is missed entirely.

## New seeds, and the first working version

One pair per 8-core machine, against `2a95b9e`, in updates/h:

| Scenario | Earlier commit | Its runs | Now |
|---|---|---|---|
| `reference`, seeds 8802 to 8804 | `f2e219b` | 80,180, 79,740, 80,040 | 163,980, 164,020, 164,220 |
| `standard_devices` | `8813761` | 60,820, 61,620, 49,380 | 139,240, 147,520, 125,920 |

## Does overlap learn faster?

`real_training` across 80 ms for all 600 rounds, at `432949d`, seeds 100 to 104, one 8-core machine per run:

| `max_active_rounds` | Seconds to a validation loss of 0.25 | Whole job, mean | Test AUC |
|---|---|---|---|
| 1 | 245, 314, 259, 247, 302 | 650 s | 0.929, 0.936, 0.918, 0.922, 0.929 |
| 3 | 193, 206, 197, 219, 200 | 508 s | 0.913, 0.919, 0.912, 0.931, 0.932 |

The loss arrives 26% sooner, and the final losses are equal (0.195). The test AUC is lower by 0.005 ± 0.005. With the four pairs of
overlapping-rounds.md it is lower in seven of nine, so a small real loss is likely.

A wrong guess: that the default rate leaves the head undertrained. In five simulated splits, rates of 1, 2 and 4 times the default gave
validation losses of 0.19, 0.15 and 0.14, but test AUCs of 0.927, 0.920 and 0.916. The rate stays.

## 1,000 hospitals

An earlier commit on another set of machines gave 1,089,480 updates/h in one run, whose history could not be checked because the disk
filled. The three final runs gave about 910,000. Uploads are masked after 0.07 s but arrive for 3 s, so the leader's machine is the limit.
Whether the machine or the code caused the difference was not tested. Aggregators on the other coordinators would spread that traffic.

## Every target

| Scenario | Runs | Updates/h | Participants | Least included, % | Key KB per update | Longest gap, s | Violations | Targets |
|---|---|---|---|---|---|---|---|---|
| no_faults | 3 | 208,320 (208,320) | 40.0 (40.0) | 100 (100) | 134 (135) | 1.8 (2.3) | 0 | Updates/h ≥ 180,000 |
| no_faults, complete graph | 3 | 12,000 (12,000) | 40.0 (40.0) | 100 (100) | 2,290 (2,292) | 16.6 (16.8) | 0 | Updates/h ≥ 5,000 |
| reference | 3 | 162,880 (162,340) | 32.8 (32.7) | 74 (73) | 166 (166) | 2.3 (2.4) | 0 | Updates/h ≥ 150,000; Participants ≥ 32; Key KB per update ≤ 185; Longest gap, s ≤ 4; Abandoned, % ≤ 1: 0.0 (0.0); Hospital MB ≤ 120: 103 (103); Coordinator MB ≤ 500: 154 (155) |
| reference, 2 cores | 3 | 98,000 (72,220) | 32.5 (31.9) | 72 (72) | 202 (222) | 3.6 (6.2) | 0 | Updates/h ≥ 35,000 |
| crashes | 3 | 86,700 (86,040) | 26.6 (25.9) | 7 (7) | 187 (187) | 2.3 (2.5) | 0 | Updates/h ≥ 85,000; **Participants ≥ 26, missed**; Longest gap, s ≤ 4 |
| silent_dropouts | 3 | 84,640 (83,960) | 27.3 (27.3) | 58 (57) | 173 (173) | 2.5 (2.6) | 0 | **Updates/h ≥ 85,000, missed**; Participants ≥ 26; Longest gap, s ≤ 3 |
| real_training | 3 | 162,820 (162,300) | 33.0 (32.9) | 76 (75) | 165 (165) | 1.6 (1.7) | 0 | Updates/h ≥ 140,000; Test AUC ≥ 0.92: 0.923 (0.922); Abandoned, % ≤ 1: 0.0 (0.0) |
| faulty_hospitals | 3 | 169,480 (167,540) | 34.3 (34.2) | 4 (4) | 160 (160) | 1.8 (1.8) | 0 | Updates/h ≥ 70,000; Participants ≥ 32; Abandoned ≤ 1: 0 (0) |
| straggler | 3 | 205,610 (205,605) | 39.2 (39.2) | 16 (16) | 134 (134) | 1.5 (1.6) | 0 | Updates/h ≥ 72,000; Longest gap, s ≤ 5; Key expired, % ≤ 3: 0.2 (0.2) |
| uneven_links | 3 | 107,140 (106,040) | 35.5 (35.4) | 59 (56) | 196 (196) | 2.5 (2.7) | 0 | Updates/h ≥ 100,000; Least included, % ≥ 50 |
| skewed_links | 3 | 110,840 (110,520) | 35.8 (35.6) | 84 (82) | 233 (234) | 3.1 (3.3) | 0 | Updates/h ≥ 85,000; Least included, % ≥ 50 |
| dead_links | 3 | 98,520 (98,120) | 37.6 (37.5) | 90 (89) | 205 (205) | 2.9 (3.0) | 0 | Updates/h ≥ 70,000; Least included, % ≥ 50 |
| regions | 3 | 16,600 (16,600) | 37.7 (37.7) | 86 (86) | 184 (185) | 13.4 (13.4) | 0 | Updates/h ≥ 13,000; Longest gap, s ≤ 20 |
| half_links | 3 | 23,600 (23,560) | 35.8 (35.7) | 0 (0) | 508 (510) | 14.8 (15.9) | 0 | Updates/h ≥ 12,000; Distinct hospitals ≥ 34: 39 (39) |
| standard_devices | 3 | 110,740 (108,940) | 32.8 (32.6) | 73 (71) | 191 (202) | 7.5 (7.8) | 0 | **Updates/h ≥ 120,000, missed** |
| key_outage | 3 | 66,857 (66,771) | 33.6 (33.1) | 78 (75) | 166 (168) | 114.6 (118.6) | 0 | Longest gap, s ≤ 130 |
| leader_failover | 3 | 163,660 (163,620) | 33.4 (33.3) | 78 (77) | 166 (166) | 2.9 (3.4) | 0 | Updates/h ≥ 135,000; Longest gap, s ≤ 3.5 |
| disk_loss | 3 | 159,672 (157,764) | 32.8 (32.6) | 76 (75) | 167 (167) | 8.0 (8.8) | 0 | Longest gap, s ≤ 25 |
| wan | 3 | 138,660 (138,580) | 31.7 (31.7) | 73 (70) | 167 (168) | 2.2 (2.5) | 0 | Updates/h ≥ 135,000 |
| slow_uplinks | 3 | 15,390 (15,375) | 38.0 (38.0) | 85 (81) | 1,535 (1,582) | 16.5 (16.5) | 0 | Saved rounds ≥ 6: 27 (27); Participants ≥ 33; Abandoned ≤ 1: 0 (0) |
| whole_network | 3 | 1,620 (1,611) | 36.0 (35.8) | 60 (60) | 16,209 (16,294) | 91.9 (93.5) | 0 | Saved rounds ≥ 4: 5 (5); Participants ≥ 33; Hospital MB ≤ 700: 384 (397); Coordinator MB ≤ 2,000: 1388 (1389) |
| large_update | 3 | 80,640 (70,380) | 33.6 (33.2) | 74 (73) | 1,941 (1,962) | 4.1 (4.3) | 0 | Updates/h ≥ 60,000 |
| hospitals_150 | 3 | 250,260 (201,480) | 130.3 (127.4) | 36 (32) | 230 (235) | 7.3 (7.8) | 0 | Updates/h ≥ 200,000; Participants ≥ 120 |
| hospitals_400 | 3 | 915,560 (915,380) | 336.5 (335.2) | 25 (22) | 259 (259) | 4.8 (5.5) | 0 | Updates/h ≥ 800,000; Participants ≥ 320 |
| all_faults | 3 | 71,316 (69,672) | 31.3 (31.1) | 46 (46) | 201 (203) | 15.7 (16.0) | 0 |  |
| replica_loss_3 | 3 | 130,104 (125,388) | 33.0 (32.9) | 76 (75) | 167 (167) | 13.0 (13.0) | 0 |  |
| replica_loss_5 | 3 | 105,678 (104,760) | 32.0 (31.8) | 72 (72) | 174 (175) | 8.2 (8.7) | 0 |  |
