# Figures of version 0.1.0

The performance page of commit `8813761`, against which later speed claims are made.

Unless a section says otherwise, figures are from an idle 32-core AMD EPYC virtual machine with Python 3.11, OpenSSL 3.0
and ext4. Every node is its own process on loopback, all protection is on, and pools start empty. Every run's history
was checked, and none had a violation. [scenarios.md](../../docs/scenarios.md) defines the scenarios and the fields.

## Scenarios

```sh
padsum bench scenarios/reference.toml --output runs/reference-1 --discard-history   # each scenario, repeatedly
taskset -c 0,1 padsum bench scenarios/reference.toml --output runs/two-cores-1 --discard-history
python benchmarks/summarize_reports.py runs/*/report.json
```

Every scenario ran three times at full length: `soak` at commit `bc7c639`, and the others at `b5dcd01`, which adds one fix to
the start of a term. Cells show the median and, in parentheses, the worst run. A target applies to the worst run.
`unlimited_key`, `large_update`, `hospitals_150` and `hospitals_400` each had 32 cores. Each of the other runs was alone on an
8-core AMD EPYC virtual machine. The complete graph is `no_faults --scheme graph`, the textbook baseline.

<!-- Start of the output of summarize_reports.py -->
| Scenario | Runs | Updates/h | Participants | Least included, % | Key KB per update | Longest gap, s | Violations | Targets |
|---|---|---|---|---|---|---|---|---|
| no_faults | 3 | 96,000 (96,000) | 40.0 (40.0) | 100 (100) | 292 (292) | 2.7 (2.9) | 0 | Updates/h ≥ 76,000 |
| no_faults, complete graph | 3 | 5,280 (5,280) | 40.0 (40.0) | 100 (100) | 4,878 (4,878) | 29.0 (29.0) | 0 | Updates/h ≥ 5,000 |
| reference | 3 | 81,040 (81,040) | 37.5 (37.5) | 87 (87) | 339 (339) | 2.9 (3.0) | 0 | Updates/h ≥ 70,000; Participants ≥ 33; Key KB per update ≤ 380; Longest gap, s ≤ 5; Abandoned, % ≤ 1: 0.0 (0.0); Hospital MB ≤ 120: 93 (94); Coordinator MB ≤ 500: 235 (236) |
| reference, 2 cores | 3 | 74,040 (58,680) | 34.3 (34.1) | 74 (74) | 355 (364) | 6.9 (12.0) | 0 | Updates/h ≥ 35,000 |
| crashes | 3 | 61,580 (61,460) | 32.8 (32.4) | 18 (17) | 376 (379) | 3.6 (3.6) | 0 | Updates/h ≥ 45,000; Participants ≥ 28; Longest gap, s ≤ 10 |
| straggler | 3 | 94,780 (94,780) | 39.2 (39.2) | 17 (17) | 290 (290) | 2.7 (2.8) | 0 | Updates/h ≥ 72,000; Longest gap, s ≤ 5; Key expired, % ≤ 3: 0.2 (0.2) |
| uneven_links | 3 | 51,940 (51,920) | 37.1 (37.1) | 66 (66) | 428 (428) | 5.4 (5.4) | 0 | Updates/h ≥ 35,000; Least included, % ≥ 25 |
| key_outage | 3 | 33,909 (33,909) | 37.3 (37.3) | 83 (83) | 338 (338) | 121.7 (121.7) | 0 | Longest gap, s ≤ 130 |
| leader_failover | 3 | 81,100 (80,360) | 37.5 (37.5) | 90 (90) | 339 (341) | 3.4 (3.5) | 0 | Updates/h ≥ 65,000; Longest gap, s ≤ 6 |
| disk_loss | 3 | 79,632 (79,584) | 37.3 (37.3) | 88 (88) | 341 (343) | 9.0 (9.1) | 0 | Longest gap, s ≤ 25 |
| unlimited_key | 3 | 587,100 (583,622) | 35.1 (34.9) | 83 (81) | 347 (351) | 0.7 (0.7) | 0 | Rounds/h ≥ 7,200: 16,740 (16,620); Participants ≥ 33; p99 gap, s ≤ 1: 0.29 (0.30) |
| wan | 3 | 72,980 (72,860) | 33.8 (33.7) | 77 (73) | 357 (359) | 3.8 (4.7) | 0 | Updates/h ≥ 60,000 |
| large_update | 3 | 78,180 (77,500) | 35.2 (35.2) | 82 (81) | 3,427 (3,454) | 2.8 (2.9) | 0 | Updates/h ≥ 60,000 |
| hospitals_150 | 3 | 375,940 (375,500) | 126.0 (125.7) | 34 (32) | 536 (536) | 4.9 (4.9) | 0 | Updates/h ≥ 200,000; Participants ≥ 120 |
| hospitals_400 | 3 | 639,080 (626,560) | 355.0 (350.9) | 32 (29) | 533 (542) | 6.0 (8.3) | 0 | Updates/h ≥ 250,000; Participants ≥ 320 |
| soak | 3 | 444,767 (389,986) | 13.4 (13.4) | 96 (95) | 2 (2) | 0.6 (0.6) | 0 | Saved rounds ≥ 20,000: 33,182 (28,994) |
| all_faults | 3 | 48,120 (46,404) | 34.9 (34.8) | 45 (41) | 417 (419) | 20.0 (22.8) | 0 |  |
| replica_loss_3 | 3 | 66,276 (66,078) | 36.8 (36.7) | 86 (84) | 348 (352) | 14.2 (14.5) | 0 |  |
| replica_loss_5 | 3 | 64,224 (61,668) | 34.0 (33.9) | 78 (75) | 368 (373) | 9.1 (9.5) | 0 |  |
<!-- End of the output of summarize_reports.py -->

The longest gap of `hospitals_400` is the first round from empty pools. The measurements in the sections below are from
earlier commits.

## Link rate and scheme


At the same link rate, `striped` saves 17 times as many updates as the complete graph and 5.6 times as many as a graph of
degree 13. Above about 35 KB/s per link it is limited by the 0.2 s of training and the round itself. The sparse graph's
slow points lie below its line because its first round waits for a whole pad on each link. With dropouts the graphs also
lose three rounds in four; [key-cost.md](key-cost.md) has those figures.

`python benchmarks/plot_link_rates.py` draws the plot. Each point is one run, listed in `benchmarks/link_rates.csv`; those
of 90 s or more shared the machine with other work.

## Against Flower

Flower 1.42's unmodified SecAgg+ workflow ran on the same cores with 32 workers, 40 clients, 150,000 parameters, 11 shares
and five dropouts, without a network, TLS or replication. The two alternated, and each Flower figure is the median of five rounds.

| | Seconds per round, three runs | CPU-seconds per round |
|---|---|---|
| Flower SecAgg+ | 2.01, 2.06, 2.13 | 4.9 to 5.1 |
| padsum, `unlimited_key` | 0.19, 0.22, 0.19 | 1.9 to 2.1 |

## Rooflines

| Scenario | Limit | Roofline | Reached | The rest |
|---|---|---|---|---|
| `no_faults` | 7.8 MB/s of key, 2 spares | 97,080 updates/h | 99% | |
| `reference` | The same, 6 spares | 83,000 updates/h | 98% | Key left on the links of a hospital that dropped out |
| `wan` | Key; a round's 10 round trips take 0.8 s of 1.6 | 83,000 updates/h | 88% | Waiting about 1 s for the dropouts to return |
| `large_update` | Key | 83,000 updates/h | 94% | The same |
| `unlimited_key` | The serial work of a round | about 65 ms | 200 ms | Event loops, HTTP, handshakes of the dropouts, shared cores and disk |
| `hospitals_400` | The leader's one event loop | about 650,000 updates/h at its profiled cost | 98% | The leader is the limit |

A round of `unlimited_key` takes 110 ms from Open to Close, 48 ms to Save and 48 ms to the next Open. A hospital spends
38 ms of CPU on it, of which about 15 ms are arithmetic and cryptography.
[round-roofline.md](round-roofline.md) derives these figures.

## From 40 to 400 hospitals

`hospitals_400` with `federation.hospitals` and the dropout count scaled; one run of 25 to 40 s each. CPU is milliseconds
per saved update. Key grows with the width of the sum and with T, which is 4, 8 and 8.

| Hospitals | Updates/h | CPU: hospitals | Coordinators and etcd | Key servers | Total | Key KB per update | Peak MB: hospital, coordinator |
|---|---|---|---|---|---|---|---|
| 40 | 64,080 | 56 | 30 | 9 | 95 | 401 | 93, 214 |
| 150 | 385,344 | 71 | 13 | 12 | 96 | 537 | 96, 373 |
| 400 | 548,280 | 69 | 11 | 12 | 92 | 549 | 109, 728 |

A second run of 400, on a contended host, took 122 ms per update.
[scaling-beyond-400.md](scaling-beyond-400.md) estimates 1,000 hospitals.

## The slowest rounds

One run each, with `unlimited_key` and `--set 'fault=[...]'`. The usual gap is 0.2 s.

| Fault | Gap between saved rounds |
|---|---|
| Every fsync of one follower and its etcd takes 0.5 s (injected with `strace`) | unchanged |
| Two hospitals pause silently for 1 s in every round | median 0.8 s, longest 1.1 s |
| The leader is killed | 1.4 s |
| Half of the hospitals are cut off silently | 4.3 s; two rounds are lost |
| `hospitals_150`: all five coordinators are killed and restart, and all hospitals reconnect | 4.9 s |

## Soak

The three `soak` runs each last 60 key lifetimes, and restart a follower every 5 minutes. No round was abandoned.
`python benchmarks/summarize_soak.py runs/soak-*/report.json` prints these figures: the maximum of each 10 minutes over a role's
processes, as the median and, in parentheses, the largest of the runs.

| From minute | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Hospital memory, MB | 79.5 (79.5) | 79.5 (79.6) | 79.9 (79.9) | 80.0 (80.0) | 80.1 (80.2) | 80.0 (80.2) |
| Key server memory, MB | 81.4 (81.4) | 77.8 (78.0) | 77.8 (78.0) | 77.8 (78.0) | 77.8 (78.0) | 77.8 (78.0) |
| Coordinator memory, MB | 172.6 (173.2) | 176.5 (178.6) | 179.1 (179.7) | 179.6 (182.6) | 183.2 (184.0) | 181.4 (183.4) |
| etcd memory, MB | 96.5 (97.2) | 97.3 (100.4) | 105.3 (106.2) | 112.2 (112.9) | 112.9 (112.9) | 112.0 (114.3) |
| etcd directory, MB | 129.9 (130.4) | 130.1 (130.4) | 130.2 (130.4) | 194.2 (194.4) | 194.2 (194.4) | 194.4 (194.7) |
| etcd database, MB | 1.9 (2.4) | 2.1 (2.4) | 2.1 (2.4) | 2.1 (2.4) | 2.1 (2.4) | 2.4 (2.6) |
| Saved rounds so far | 4,896 (5,885) | 10,468 (10,705) | 16,330 (16,347) | 21,280 (22,217) | 27,190 (27,913) | 33,105 (34,168) |

At `b5dcd01`, three runs of 3,000 s saved at least 24,604 rounds each, with no violation and the same growth.
Descriptors stay flat. A restart opens the log in 0.2 s or less at any length of the history. The replica is a follower after
about 0.7 s or, in 16 of 36 restarts, after 6.7 s; rounds continue meanwhile. Three things grow besides the aggregates:

- The round log, by 1.7 KB per round at 14 hospitals. `padsum prune` keeps it.
- The leader's memory, by about 10 MB through heap fragmentation. It does not rise in the last 10 minutes.
- etcd's memory, each time that a peer rejoins. It levels off near 113 MB after the eighth restart.

[soak.md](soak.md) has the causes.

## Separate machines

`padsum bench-machines` on 28 virtual machines in three sites, with round trips of 40 to 80 ms; one run of 180 s each,
then the faults. [separate-machines.md](separate-machines.md) has the set-up and the load of every machine.

| Hospitals | Updates/h | Participants | Gap: killed leader, paused leader | Busy cores: leader, follower, key server, hospital machine |
|---|---|---|---|---|
| 150 | 240,680 | 129 | 3.5 s, 6.4 s | 1.4, up to 0.4, 0.3, 0.7 |
| 400 | 393,000 | 357 | 6.9 s, 7.9 s | 1.9, up to 0.5, 0.4, 1.0 |

## Key delivery

These figures, and those of the data import, are from the same hardware under a load average of 60 to 100.
`python benchmarks/key_delivery.py` measures the CPU milliseconds of one round's key, at clients and servers together.

| Case | CPU ms | Floor: generator and TLS |
|---|---|---|
| 40 hospitals, batch calls, 4 servers | 425 | 77 |
| 40 hospitals, standard calls with 1,024-bit keys | 7,134 | 77 |
| 400 hospitals, batch calls, 8 servers | 7,936 | 1,248 |

`reference` with `--set key.standard_only=true` saved 58,200 updates/h in 60 s and 41,840 in 45 s, against 78,000 and
77,601 with batch calls. It took 2 to 4% more key and 4 to 5 times the CPU.

## Data import

`padsum data import --workers 8` embeds 100,000 PNG files of 96 pixels with the built-in backbone in 18 to 24 s (three
runs, 89 CPU-seconds), with a peak of 88 MiB plus 45 MiB per worker. A repeat from the cache takes 6.4 s with 32 workers.
At real sizes decoding dominates: a worker takes 13 ms per 1,024-pixel PNG and 60 ms per 2,500-pixel DICOM file.
