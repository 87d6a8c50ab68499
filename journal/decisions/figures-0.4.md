# Figures from 0.2.0 to the first builds of 0.5.0

The manual's performance page as it was before [0.5.0 was measured](figures-0.5.md). It had gathered the figures of four versions, each with its own method, so a reader could not tell what the current one does.
"Against 0.4.0" and "Many jobs and large sizes" are builds between 0.4.0 and 0.5.0. The other sections are 0.2.0 to 0.4.0.

All protection is on, and the history of every run in the tables was checked: none had a violation. The machines are AMD EPYC virtual machines
with Python 3.11 and etcd 3.5.30, whose speed varies by up to a factor of 2. [scenarios.md](../../docs/scenarios.md) defines the fields.

## Scenarios

```sh
padsum bench scenarios/reference.toml --output runs/reference-1 --discard-history
python benchmarks/summarize_reports.py runs/*/report.json    # compares each scenario with all of its targets
```

Each scenario ran three times at full length at commit `130167d` (0.2.0). Cells are the median and, in parentheses, the worst run.
A run had one 8-core machine, except for † (32 cores, shared with at most one other run) and ‡ (separate machines).

| Scenario | Updates/h | Participants | Key KB per update | Longest gap, s | Missed target |
|---|---|---|---|---|---|
| no_faults | 208,320 (208,320) | 40.0 (40.0) | 134 (135) | 1.8 (2.3) |  |
| no_faults, complete graph | 12,000 (12,000) | 40.0 (40.0) | 2,290 (2,292) | 16.6 (16.8) |  |
| reference | 162,880 (162,340) | 32.8 (32.7) | 166 (166) | 2.3 (2.4) |  |
| reference, 2 cores | 98,000 (72,220) | 32.5 (31.9) | 202 (222) | 3.6 (6.2) |  |
| crashes† | 86,700 (86,040) | 26.6 (25.9) | 187 (187) | 2.3 (2.5) | Participants ≥ 26 |
| silent_dropouts† | 84,640 (83,960) | 27.3 (27.3) | 173 (173) | 2.5 (2.6) | Updates/h ≥ 85,000 |
| real_training | 162,820 (162,300) | 33.0 (32.9) | 165 (165) | 1.6 (1.7) |  |
| faulty_hospitals | 169,480 (167,540) | 34.3 (34.2) | 160 (160) | 1.8 (1.8) |  |
| straggler | 205,610 (205,605) | 39.2 (39.2) | 134 (134) | 1.5 (1.6) |  |
| uneven_links | 107,140 (106,040) | 35.5 (35.4) | 196 (196) | 2.5 (2.7) |  |
| skewed_links | 110,840 (110,520) | 35.8 (35.6) | 233 (234) | 3.1 (3.3) |  |
| dead_links | 98,520 (98,120) | 37.6 (37.5) | 205 (205) | 2.9 (3.0) |  |
| regions | 16,600 (16,600) | 37.7 (37.7) | 184 (185) | 13.4 (13.4) |  |
| half_links | 23,600 (23,560) | 35.8 (35.7) | 508 (510) | 14.8 (15.9) |  |
| standard_devices | 110,740 (108,940) | 32.8 (32.6) | 191 (202) | 7.5 (7.8) | Updates/h ≥ 120,000 |
| key_outage | 66,857 (66,771) | 33.6 (33.1) | 166 (168) | 114.6 (118.6) |  |
| leader_failover† | 163,660 (163,620) | 33.4 (33.3) | 166 (166) | 2.9 (3.4) |  |
| disk_loss | 159,672 (157,764) | 32.8 (32.6) | 167 (167) | 8.0 (8.8) |  |
| wan† | 138,660 (138,580) | 31.7 (31.7) | 167 (168) | 2.2 (2.5) |  |
| slow_uplinks | 15,390 (15,375) | 38.0 (38.0) | 1,535 (1,582) | 16.5 (16.5) |  |
| whole_network | 1,620 (1,611) | 36.0 (35.8) | 16,209 (16,294) | 91.9 (93.5) |  |
| large_update | 80,640 (70,380) | 33.6 (33.2) | 1,941 (1,962) | 4.1 (4.3) |  |
| hospitals_150 | 250,260 (201,480) | 130.3 (127.4) | 230 (235) | 7.3 (7.8) |  |
| hospitals_400‡ | 915,560 (915,380) | 336.5 (335.2) | 259 (259) | 4.8 (5.5) |  |
| all_faults | 71,316 (69,672) | 31.3 (31.1) | 201 (203) | 15.7 (16.0) |  |
| replica_loss_3 | 130,104 (125,388) | 33.0 (32.9) | 167 (167) | 13.0 (13.0) |  |
| replica_loss_5 | 105,678 (104,760) | 32.0 (31.8) | 174 (175) | 8.2 (8.7) |  |
| hospitals_1000‡ | 910,620 (909,400) | 909 (908) | 355 (358) | 9.4 (9.5) | Updates/h ≥ 1,000,000 |
| wan_unlimited_key† | 332,460 (323,760) | 33.0 (33.0) | 207 (208) | 1.6 (1.7) | |
| unlimited_key† | 654,780 (561,780) | 33.7 (32.3) | 194 (210) | 0.7 (0.7) | Rounds/h ≥ 28,000 |

The fixes of 0.4.0 were measured on 32 cores, in three runs that alternated with `f49cac0` (0.3.0). The runs had their full length.
Cells are medians, with that of `f49cac0` in parentheses. The first three scenarios ran side by side, and took 7% more CPU time.
The worst run of `leader_failover` had a gap of 2.6 s.

| Scenario | Commit | Updates/h | Key KB per update | Longest gap, s |
|---|---|---|---|---|
| reference | `6b2929b` | 162,300 (162,540) | 168 (168) | 1.7 (1.7) |
| field_network | `6b2929b` | 118,080 (118,160) | 189 (189) | 5.6 (5.8) |
| leader_failover | `6b2929b` | 161,780 (162,000) | 169 (169) | 1.7 (1.8) |
| unlimited_key | `49b8bb2` | 789,840 (859,680) | 199 (199) | 0.9 (0.7) |
| wan* | `49b8bb2` | 128,280 (147,020) | 166 (167) | 2.5 (2.5) |
| silent_dropouts* | `49b8bb2` | 79,940 (80,460) | 169 (169) | 2.7 (2.5) |
| dead_links* | `49b8bb2` | 99,260 (100,080) | 206 (204) | 3.2 (3.1) |
| all_faults* | `49b8bb2` | 107,982 (109,980) | 201 (200) | 10.7 (9.2) |

The four starred scenarios ran side by side, on 8 cores each. The median gap of `unlimited_key` is 0.134 s (0.124). `all_faults` has two runs per commit, whose
longest gap was 11.7 s: in the third of each, an etcd member exited on a failed write, and the figures and the check's result were not kept.

`real_training` reached a test AUC of 0.923 (0.922), and `wan_unlimited_key` 10,080 (9,780) rounds/h. On 8 cores,
`standard_devices`, `large_update` and `hospitals_150` are limited by the CPU; on 32, `standard_devices` gave 145,800 (144,840).

The separate machines were 23 with 8 cores each, in three sites with round trips of 40, 60 and 80 ms. After the 180 s of
`hospitals_1000`, its leader and then an aggregator were killed, which stopped rounds for at most 9.4 s. Its other cells include that time.

| Peak memory, MB | `reference` | `whole_network` | `hospitals_1000` |
|---|---|---|---|
| Hospital | 103 | 397 | 148 |
| Coordinator, with the aggregator processes of 0.2.0 | 155 | 1,389 | 2,222 |

## Against 0.4.0

Commit `5dbbe03f` alternated three times with `ac01ed3`. The four scenarios ran side by side on 8 virtual cores each, cut to 100 s, so the first rounds weigh more than at full length.
Cells are medians, with that of `ac01ed3` in parentheses.

| Scenario | Updates/h | Participants | Longest gap, s | CPU ms per update | Missed target |
|---|---|---|---|---|---|
| reference | 157,501 (159,984) | 32.8 (32.5) | 2.3 (1.9) | 62 (67) | 33 ms |
| wan | 140,509 (125,784) | 31.1 (31.6) | 2.9 (2.5) | 68 (77) | 150,000 updates/h |
| site_churn | 103,285 (25,164) | 25.6 (27.5) | 3.0 (8.8) | 65 (149) | |
| field_network | 102,348 (108,792) | 32.6 (32.5) | 5.8 (5.9) | 165 (197) | 80 ms; a loss of at most 3% |

## Many jobs and large sizes

One otherwise idle machine with 32 virtual cores, unless stated. Each figure is one run, or the range of three.

| Load | Commit | Result | Target |
|---|---|---|---|
| `consortium`, three at once on 10 to 12 cores each | `9722a66a` | 173,200 to 174,400 weighted updates/h; 99.0 to 99.5% on time; 472 MB per hospital and 949 MB per coordinator | 140,000; 99%; 700 and 1,500 MB |
| The same, worst job | | 75%, 87.5% and 95.8% on time | **90%, missed** |
| `jobs_unlimited_key` | `d7b56f13` | 1,456,000 updates/h, bound by the leader's thread | **1,600,000, missed** |
| `hospitals_1000` with 128 hubs, 100 s, leader killed at 50 s | `d7b56f13` | 1,059,000 updates/h; 840 participants; gap 16.6 s; 295 KB of key per update; bound by the machine's CPU | **2,200,000, 5 s and 250 KB, missed** |
| `national` on [17 machines in three regions](spreading-rounds.md#separate-machines), with a power loss at the leader | `c5a846dd` | 98.8% on time until a region was cut off; rounds went on without it, and none was lost | **99%, missed** |
| `national` on one machine, first interval | `c5a846dd` | 78% on time, bound by the machine's CPU | **missed** |
| `vision_transformer`, 86 million parameters, 150 s | `9722a66a` | 1,129 MB per hospital; 2,030 MB at the largest coordinator | 1,400 MB; **2,000 MB, missed** |
| An empty replica joins a log of 1,000,000 rounds (`python -m benchmarks.long_log --rounds 1000000`) | `d7b56f13` | It votes after 30.8 s. A failover takes 1.3 s, a job list 0.6 s, and a prune of all 200 jobs 6.7 s | **30 s, missed** |

## Against Flower

Flower 1.42's unmodified SecAgg+ workflow ran on the same 32 cores with 40 clients, 150,000 parameters, 11 shares and five
dropouts, without a network, TLS or replication. The two alternated, and each Flower figure is the median of five rounds.
The host was idle in the first run and contended in the others.

| | Seconds per round, three runs |
|---|---|
| Flower SecAgg+ | 2.03, 2.72, 2.67 |
| padsum, `unlimited_key` | 0.122, 0.217, 0.185 |

## Rooflines

| Limit | Roofline | Reached |
|---|---|---|
| Key bits per value | 5.30, the sums' entropy; 6.14 with our coding | 6.26 |
| Key on uneven or dead links | A linear program (`benchmarks/planner_bound.py`) | 90 to 96%; 61 to 89% with half of the links dead, two regions, or rates that vary by site |
| A round with unlimited key | 65 ms of serial work | 122 ms, with 60 ms of CPU per update |
| 1,000 hospitals | The leader's machine, which moves about 475 MB per round | A round per 3.6 s |

The narrow field alone gives 1.65 times the updates per key byte of a worst-case field, and the coarse quantization step 1.24 times
that. [narrow-field.md](narrow-field.md) and [cpu-per-update.md](cpu-per-update.md) derive these figures.

## Link rate and scheme

![Updates per hour against the link rate, for each scheme](link-rates.svg)

Each point is one run on 8 cores (`benchmarks/plot_link_rates.py`). From 30 KB/s on, training and the round itself are the limit.

## Soak

`soak` ran once, for an hour at commit `432949d`: 49,959 rounds, none abandoned. `benchmarks/summarize_soak.py` prints the peak memory in MB:

| From minute | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Hospital | 85 | 85 | 86 | 86 | 87 | 86 |
| Coordinator | 99 | 102 | 344 | 353 | 360 | 362 |
| etcd | 69 | 69 | 75 | 75 | 68 | 69 |

In that release, a leader ran aggregator processes, and started them in minute 23. Key servers and descriptors stay flat. A restarted replica is a follower after 1 s
or, in 5 of 12 restarts, after 7 s. The round log grows with every round, and `padsum prune` keeps it.

## Single operations

Single runs on a loaded machine.

| Operation | Time |
|---|---|
| Delivering one round's key to 40 hospitals (`benchmarks/key_delivery.py`) | 0.27 CPU-seconds |
| `data import` of 100,000 small PNG files, with 4 workers; `predict` | 56 s; 26 s |
| Decoding a 2,500-pixel DICOM file; embedding it with ResNet-18 | 31 to 42 ms; 33 to 47 ms |
| A training round of a PyTorch head on 100,000 images | 1.0 CPU-seconds |
