# Figures of version 0.5.0

**Problem.** No scenario of 0.4.0 (`ac01ed3`) may lose over 3%, but only a few had been compared. The manual [mixed the figures of four versions](figures-0.4.md).

**Method.** Fresh virtual machines with 32 AMD EPYC cores, one after another. Up to eight runs shared a machine, each on its own cores (`taskset`). The versions alternated, beside the same other scenarios where possible.
One pair screened each scenario, and a loss was repeated. Three pairs of all 40 scenarios would have taken about four hours. No run had a violation, missing evidence or a crash.

## Findings

- `crashes` lost 5% and 4% in two pairs, and `field_network` 8% over 100 s. In the latter, the new version drew 559 MB of key instead of 600 MB, with shorter rounds, so it waited with key in stock.
  After `bf9cf06a`, `crashes` gained 2%.
- **A contended host looks like a regression.** In one slot, the virtual CPUs waited 3,142 s for the host, against 12 s in the slot of 0.4.0, and `all_faults` seemed to lose 47%. Repeated on another machine, it lost 3.0%,
  with a gap of 13.7 s instead of 9.4 s. That is at the limit, and one run cannot settle it. In the next two slots, they waited 1,033 s (0.4.0) and 554 s, which favours the new version in those pairs.
- `large_update` keeps its rate, but takes 15% more key per update and 319 MB per hospital instead of 225 MB. `hospitals_150` takes 9% more key. The causes are not known.
- `hospitals_1000` gave 788,000 updates/h, where `d7b56f13` had 1,059,000 on another machine. The CPUs waited 144 s for the host. A later pair gave 979,000 at `1c9f68c4` and 548,000 for 0.4.0, but the CPUs waited 96 s and 990 s, so it shows no gain either.
- `uneven_links`, `hospitals_150`, `standard_devices`, `partial_partitions` and `unlimited_key` miss the same targets in 0.4.0.
- On `reference`, the first working version (`f2e219b`) gave 79,060 updates/h with 344 KB of key each, and the next run, of `535b7e0e`, 155,920 with 165 KB.
- Flower's rounds took 1.89, 1.75, 1.77, 1.81 and 1.75 s; 2.06, 2.03, 2.00, 1.87 and 1.76 s; and 2.09, 2.12, 2.08, 2.01 and 2.24 s, with 31 worker processes.
  The runs of `unlimited_key` between them had median gaps of 0.131, 0.129 and 0.130 s.
- At `1c9f68c4`, three alternating pairs put `field_network` 0.9% below 0.4.0. `disk_loss` seemed to lose 7% across two machines, and gained 1.5% in a pair on one.
- `half_links` saved 32 rounds in both runs, against 33 in 0.4.0's one run: a loss of 3.2%. One hospital was in none of them, and in one round with 0.4.0.
- One of the three runs of `site_churn` had a gap of 9.2 s and three abandoned rounds, on an idle host. Its history was not kept, and the cause is not known.
- `consortium` gave 176,816, 179,207 and 171,648 weighted updates/h, with every interval on time. Rounds listed 97.2% of their cohort, and every member was in at least 75% of a job's rounds. In `cohorts`, these were 97.9% and 88%.
- With `key.standard_only`, the job on all sites of `shared_capacity` missed interval 3, 0 and 3. Each run had only 3 cores, and took 410 ms of CPU per update instead of 180 ms. More cores were not tried.
- The replica that joined 1,000,000 rounds used 25.2 CPU-seconds in its 31.1 s, beside four scenarios. `real_training` did not start, since its data file was not on the machine.

**Not compared with 0.4.0:** `full_range`, `hospitals_400`, `hospitals_3000`, `key_outage`, `narrow_coordinators`, `real_training`, `replica_loss_3`, `replica_loss_5`, `soak`, `straggler` and `whole_network`.

## Every run

† The host was contended. ‡ Not in the manual's table, since a later run replaces it. Memory is the peak of a hospital and of a coordinator. The last column is the share of the rounds that list the least included hospital.

| Machine | Scenario | Commit | Cores | Updates/h | Participants | Longest gap, s | Key KB per update | Saved/abandoned | CPU ms per update | Memory, MB | Least, % |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 | all_faults | `ac01ed3` | 7 | 102,900 | 29.5 | 9.44 | 208 | 291/25 | 139 | 104/198 | 41 |
| 2 | all_faults†‡ | `535b7e0e` | 7 | 54,084 | 30.1 | 19.78 | 253 | 150/24 | 246 | 116/191 | 41 |
| 3 | all_faults | `036a08ef` | 7 | 99,852 | 29.6 | 13.71 | 206 | 281/27 | 147 | 110/205 | 40 |
| 4 | cohorts | `1c9f68c4` | 7 | 186,560 | 23.5 | 2.53 | 138 | 397/5 | 63 | 126/216 |  |
| 4 | cohorts | `1c9f68c4` | 7 | 188,420 | 23.5 | 2.50 | 137 | 401/3 | 64 | 129/216 |  |
| 4 | cohorts | `1c9f68c4` | 7 | 188,000 | 23.5 | 2.22 | 137 | 400/4 | 60 | 119/217 |  |
| 4 | consortium | `1c9f68c4` | 11 | 151,398 | 29.1 | 18.10 | 172 | 709/7 | 78 | 476/905 |  |
| 4 | consortium | `1c9f68c4` | 11 | 153,735 | 29.2 | 17.61 | 168 | 717/5 | 77 | 476/966 |  |
| 4 | consortium | `1c9f68c4` | 10 | 145,749 | 28.8 | 18.48 | 175 | 689/2 | 79 | 483/989 |  |
| 1 | crashes | `ac01ed3` | 8 | 78,340 | 28.4 | 3.42 | 177 | 138/0 | 177 | 98/156 | 11 |
| 1 | crashes‡ | `76870cbd` | 8 | 74,340 | 28.4 | 2.37 | 179 | 131/0 | 178 | 102/153 | 8 |
| 2 | crashes†‡ | `ac01ed3` | 8 | 75,480 | 28.4 | 3.21 | 177 | 133/0 | 188 | 98/158 | 11 |
| 2 | crashes†‡ | `535b7e0e` | 8 | 72,560 | 28.3 | 3.42 | 178 | 128/0 | 182 | 100/153 | 9 |
| 3 | crashes | `036a08ef` | 8 | 79,900 | 28.3 | 2.93 | 178 | 141/0 | 164 | 102/151 | 9 |
| 1 | dead_links | `ac01ed3` | 8 | 99,340 | 37.4 | 3.51 | 204 | 133/0 | 86 | 100/168 | 88 |
| 1 | dead_links | `76870cbd` | 8 | 98,660 | 37.4 | 3.17 | 204 | 132/0 | 75 | 103/161 | 89 |
| 2 | degraded_leader† | `ac01ed3` | 6 | 122,620 | 31.4 | 3.35 | 186 | 195/2 | 98 | 108/174 | 70 |
| 2 | degraded_leader† | `535b7e0e` | 6 | 133,360 | 31.2 | 5.04 | 170 | 214/0 | 81 | 110/172 | 70 |
| 2 | disk_loss‡ | `ac01ed3` | 6 | 159,516 | 31.9 | 7.08 | 166 | 416/1 | 70 | 114/171 | 63 |
| 2 | disk_loss†‡ | `535b7e0e` | 6 | 125,916 | 31.3 | 9.81 | 174 | 335/3 | 98 | 114/174 | 72 |
| 3 | disk_loss‡ | `036a08ef` | 6 | 147,972 | 32.1 | 8.11 | 164 | 384/2 | 70 | 112/173 | 68 |
| 4 | disk_loss | `ac01ed3` | 6 | 152,472 | 32.1 | 7.42 | 166 | 396/3 | 70 | 112/187 | 68 |
| 4 | disk_loss | `1c9f68c4` | 6 | 154,788 | 32.2 | 7.06 | 165 | 401/1 | 64 | 113/174 | 75 |
| 2 | faulty_hospitals† | `ac01ed3` | 6 | 169,420 | 33.5 | 2.33 | 162 | 253/0 | 79 | 106/172 | 4 |
| 2 | faulty_hospitals† | `535b7e0e` | 6 | 168,600 | 33.6 | 2.32 | 161 | 251/0 | 69 | 110/153 | 4 |
| 4 | field_network | `ac01ed3` | 8 | 115,140 | 32.5 | 6.04 | 190 | 177/4 | 191 | 127/178 | 19 |
| 4 | field_network | `1c9f68c4` | 8 | 117,140 | 32.4 | 6.17 | 189 | 181/4 | 155 | 138/167 | 19 |
| 4 | field_network | `ac01ed3` | 8 | 117,360 | 32.4 | 6.17 | 190 | 181/4 | 183 | 126/177 | 18 |
| 4 | field_network | `1c9f68c4` | 8 | 115,700 | 32.5 | 6.34 | 191 | 178/4 | 159 | 139/171 | 26 |
| 4 | field_network | `ac01ed3` | 8 | 116,980 | 32.5 | 5.92 | 187 | 180/3 | 179 | 128/176 | 18 |
| 4 | field_network | `1c9f68c4` | 8 | 115,900 | 32.6 | 6.23 | 190 | 178/4 | 157 | 136/171 | 19 |
| 2 | field_network, 100 s‡ | `ac01ed3` | 8 | 110,233 | 32.2 | 6.55 | 196 | 95/2 | 191 | 121/162 | 17 |
| 2 | field_network, 100 s‡ | `535b7e0e` | 8 | 101,628 | 32.8 | 5.69 | 198 | 86/3 | 160 | 129/159 | 24 |
| 3 | half_links‡ | `036a08ef` | 3 | 22,540 | 35.2 | 16.09 | 536 | 32/0 | 193 | 108/215 | 0 |
| 4 | half_links | `ac01ed3` | 5 | 23,280 | 35.3 | 16.53 | 519 | 33/0 | 188 | 104/249 | 3 |
| 4 | half_links | `1c9f68c4` | 5 | 22,540 | 35.2 | 16.08 | 537 | 32/0 | 183 | 105/208 | 0 |
| 3 | hospitals_1000‡ | `036a08ef` | 32 | 788,114 | 842.0 | 18.52 | 327 | 26/4 | 106 | 136/646 | 19 |
| 5 | hospitals_1000† | `ac01ed3` | 32 | 548,352 | 846.2 | 31.10 | 384 | 18/3 | 140 | 152/793 | 6 |
| 5 | hospitals_1000 | `1c9f68c4` | 32 | 979,455 | 850.2 | 10.47 | 302 | 32/2 | 88 | 138/696 | 19 |
| 1 | hospitals_150 | `ac01ed3` | 16 | 614,660 | 106.0 | 2.13 | 235 | 290/0 | 73 | 116/195 | 19 |
| 1 | hospitals_150 | `76870cbd` | 16 | 639,841 | 105.9 | 4.04 | 256 | 302/1 | 67 | 120/192 | 20 |
| 4 | jobs_unlimited_key | `1c9f68c4` | 32 | 1,541,070 | 38.3 | 2.14 | 150 | 447/0 | 44 | 173/263 | 89 |
| 4 | jobs_unlimited_key | `1c9f68c4` | 32 | 1,523,610 | 38.6 | 1.85 | 151 | 439/0 | 45 | 182/256 | 90 |
| 4 | jobs_unlimited_key | `1c9f68c4` | 32 | 1,614,150 | 38.4 | 2.01 | 150 | 467/0 | 43 | 181/250 | 87 |
| 1 | large_update | `ac01ed3` | 8 | 105,940 | 29.6 | 3.13 | 1786 | 179/0 | 246 | 225/370 | 48 |
| 1 | large_update | `76870cbd` | 8 | 107,200 | 30.8 | 2.98 | 2046 | 174/0 | 245 | 319/374 | 68 |
| 1 | leader_failover | `ac01ed3` | 8 | 150,100 | 32.2 | 2.02 | 165 | 233/2 | 84 | 108/156 | 71 |
| 1 | leader_failover | `76870cbd` | 8 | 159,440 | 32.3 | 2.36 | 165 | 247/0 | 75 | 112/156 | 70 |
| 2 | no_faults | `ac01ed3` | 7 | 211,332 | 39.0 | 2.12 | 131 | 451/0 | 54 | 105/160 | 65 |
| 2 | no_faults† | `535b7e0e` | 7 | 213,708 | 38.5 | 2.35 | 130 | 462/0 | 70 | 116/164 | 94 |
| 2 | paced_outages | `ac01ed3` | 2 | 2,452 | 36.3 | 65.49 | 515 | 6/0 | 684 | 93/160 | 67 |
| 2 | paced_outages† | `535b7e0e` | 2 | 2,700 | 40.0 | 61.02 | 513 | 6/0 | 751 | 98/163 | 100 |
| 2 | partial_partitions† | `ac01ed3` | 6 | 113,340 | 30.6 | 5.08 | 187 | 185/3 | 103 | 110/182 | 63 |
| 2 | partial_partitions† | `535b7e0e` | 6 | 119,880 | 30.4 | 5.08 | 187 | 197/4 | 87 | 112/173 | 58 |
| 2 | reference†‡ | `f2e219b` | 6 | 79,060 | 36.6 | 2.76 | 344 | 108/0 | 97 | 92/228 | 86 |
| 2 | reference†‡ | `535b7e0e` | 6 | 155,920 | 31.8 | 2.46 | 165 | 245/0 | 74 | 111/155 | 71 |
| 4 | reference | `ac01ed3` | 7 | 161,900 | 32.4 | 1.59 | 168 | 250/0 | 68 | 109/155 | 73 |
| 4 | reference | `1c9f68c4` | 7 | 161,300 | 32.4 | 1.94 | 167 | 249/0 | 64 | 110/154 | 73 |
| 4 | reference | `ac01ed3` | 7 | 162,020 | 32.3 | 2.07 | 168 | 251/0 | 68 | 109/157 | 73 |
| 4 | reference | `1c9f68c4` | 7 | 162,100 | 32.4 | 1.97 | 168 | 250/0 | 63 | 108/158 | 73 |
| 4 | reference | `ac01ed3` | 7 | 160,560 | 32.2 | 4.16 | 166 | 249/0 | 66 | 107/159 | 68 |
| 4 | reference | `1c9f68c4` | 7 | 162,440 | 32.4 | 2.00 | 167 | 251/0 | 64 | 112/153 | 73 |
| 2 | regions | `ac01ed3` | 2 | 16,600 | 37.7 | 16.87 | 184 | 22/0 | 237 | 97/149 | 86 |
| 2 | regions† | `535b7e0e` | 2 | 16,600 | 37.7 | 20.04 | 184 | 22/0 | 258 | 99/143 | 86 |
| 4 | shared_capacity | `1c9f68c4` | 3 | 18,816 | 25.9 | 10.27 | 133 | 99/0 | 180 | 103/153 |  |
| 4 | shared_capacity | `1c9f68c4` | 3 | 18,801 | 25.9 | 9.67 | 133 | 99/0 | 178 | 105/153 |  |
| 4 | shared_capacity | `1c9f68c4` | 3 | 18,632 | 25.9 | 11.06 | 135 | 98/1 | 177 | 106/157 |  |
| 4 | shared_capacity, `key.standard_only` | `1c9f68c4` | 3 | 16,847 | 25.8 | 27.84 | 151 | 89/1 | 419 | 120/175 |  |
| 4 | shared_capacity, `key.standard_only` | `1c9f68c4` | 3 | 16,979 | 25.7 | 30.27 | 151 | 90/1 | 420 | 123/169 |  |
| 4 | shared_capacity, `key.standard_only` | `1c9f68c4` | 3 | 17,155 | 25.7 | 27.45 | 148 | 91/0 | 407 | 121/171 |  |
| 1 | silent_dropouts | `ac01ed3` | 8 | 78,780 | 28.3 | 2.79 | 171 | 139/0 | 81 | 102/154 | 55 |
| 1 | silent_dropouts | `76870cbd` | 8 | 79,360 | 28.3 | 3.02 | 170 | 140/0 | 70 | 105/154 | 63 |
| 4 | site_churn | `ac01ed3` | 5 | 24,990 | 26.9 | 8.76 | 245 | 31/1 | 148 | 101/162 | 45 |
| 4 | site_churn | `1c9f68c4` | 5 | 99,871 | 25.6 | 3.16 | 181 | 130/0 | 66 | 106/152 | 45 |
| 4 | site_churn | `ac01ed3` | 5 | 23,670 | 27.2 | 8.69 | 231 | 29/1 | 152 | 99/164 | 48 |
| 4 | site_churn | `1c9f68c4` | 5 | 106,080 | 25.6 | 2.86 | 176 | 138/0 | 62 | 107/149 | 45 |
| 4 | site_churn | `ac01ed3` | 5 | 24,780 | 27.5 | 8.78 | 266 | 30/0 | 146 | 101/164 | 47 |
| 4 | site_churn | `1c9f68c4` | 5 | 96,630 | 25.4 | 9.23 | 189 | 127/3 | 64 | 107/151 | 46 |
| 1 | site_outages | `ac01ed3` | 8 | 201,840 | 38.4 | 2.28 | 136 | 263/6 | 60 | 104/166 | 81 |
| 1 | site_outages | `76870cbd` | 8 | 199,920 | 38.0 | 2.50 | 136 | 263/6 | 55 | 109/160 | 83 |
| 1 | skewed_links | `ac01ed3` | 8 | 108,500 | 35.7 | 3.58 | 233 | 152/0 | 86 | 103/169 | 84 |
| 1 | skewed_links | `76870cbd` | 8 | 108,160 | 35.8 | 3.89 | 231 | 151/0 | 76 | 106/165 | 84 |
| 2 | slow_uplinks | `ac01ed3` | 3 | 13,605 | 37.8 | 14.88 | 1588 | 24/0 | 444 | 184/261 | 88 |
| 2 | slow_uplinks†‡ | `535b7e0e` | 3 | 9,630 | 35.7 | 25.18 | 2015 | 18/3 | 669 | 221/252 | 61 |
| 3 | slow_uplinks | `036a08ef` | 3 | 15,345 | 37.9 | 17.79 | 1663 | 27/2 | 394 | 202/256 | 85 |
| 1 | sparse_outages | `ac01ed3` | 8 | 171,771 | 37.4 | 3.35 | 24 | 223/2 | 53 | 89/130 | 19 |
| 1 | sparse_outages | `76870cbd` | 8 | 170,311 | 37.3 | 2.95 | 24 | 222/2 | 49 | 91/131 | 18 |
| 1 | standard_devices | `ac01ed3` | 8 | 63,760 | 24.9 | 5.79 | 433 | 128/0 | 442 | 120/192 | 45 |
| 1 | standard_devices | `76870cbd` | 8 | 73,720 | 27.1 | 4.26 | 369 | 136/0 | 335 | 132/180 | 54 |
| 1 | uneven_links | `ac01ed3` | 8 | 122,000 | 34.5 | 2.85 | 199 | 177/0 | 81 | 104/171 | 39 |
| 1 | uneven_links | `76870cbd` | 8 | 121,840 | 34.6 | 3.29 | 200 | 176/0 | 72 | 106/163 | 38 |
| 2 | uneven_sites | `ac01ed3` | 5 | 98,985 | 31.6 | 3.80 | 135 | 209/0 | 87 | 108/158 | 17 |
| 2 | uneven_sites†‡ | `535b7e0e` | 5 | 68,670 | 33.9 | 8.00 | 135 | 135/0 | 132 | 111/153 | 27 |
| 3 | uneven_sites | `036a08ef` | 5 | 113,610 | 31.0 | 3.32 | 133 | 244/0 | 78 | 118/160 | 15 |
| 1 | unlimited_key | `ac01ed3` | 32 | 808,920 | 31.7 | 0.86 | 200 | 425/0 | 55 | 118/177 | 74 |
| 1 | unlimited_key‡ | `76870cbd` | 32 | 828,540 | 31.5 | 1.11 | 198 | 438/0 | 55 | 122/158 | 74 |
| 2 | unlimited_key | `535b7e0e` | 32 | 810,900 | 31.6 | 1.09 | 200 | 428/1 | 52 | 120/162 | 74 |
| 2 | unlimited_key | `535b7e0e` | 32 | 831,660 | 31.5 | 1.11 | 197 | 440/0 | 52 | 119/164 | 73 |
| 2 | unlimited_key | `535b7e0e` | 32 | 839,760 | 31.4 | 0.93 | 202 | 446/0 | 52 | 124/161 | 73 |
| 3 | vision_transformer | `036a08ef` | 8 | 1,440 | 12.0 | 29.39 | 95205 | 4/0 | 13779 | 1132/1988 | 100 |
| 4 | wan | `ac01ed3` | 6 | 127,460 | 31.4 | 2.65 | 181 | 203/0 | 77 | 108/167 | 71 |
| 4 | wan | `1c9f68c4` | 6 | 142,440 | 30.8 | 2.42 | 166 | 231/0 | 67 | 108/156 | 71 |
| 4 | wan | `ac01ed3` | 6 | 126,960 | 31.4 | 2.81 | 177 | 202/0 | 75 | 110/164 | 71 |
| 4 | wan | `1c9f68c4` | 6 | 143,220 | 30.9 | 2.77 | 167 | 232/0 | 66 | 110/158 | 69 |
| 4 | wan | `ac01ed3` | 6 | 123,500 | 31.5 | 2.71 | 179 | 196/1 | 76 | 109/167 | 70 |
| 4 | wan | `1c9f68c4` | 6 | 142,900 | 30.8 | 2.63 | 167 | 232/0 | 67 | 108/160 | 71 |
| 2 | wan_failover, 100 s | `ac01ed3` | 8 | 127,656 | 31.1 | 2.89 | 171 | 114/1 | 87 | 103/166 | 70 |
| 2 | wan_failover, 100 s | `535b7e0e` | 8 | 135,000 | 31.0 | 3.11 | 172 | 121/2 | 78 | 106/161 | 68 |
| 2 | wan_unlimited_key | `ac01ed3` | 8 | 270,725 | 33.7 | 1.70 | 194 | 134/0 | 58 | 105/168 | 69 |
| 2 | wan_unlimited_key | `535b7e0e` | 8 | 295,140 | 33.2 | 2.07 | 198 | 148/0 | 51 | 110/164 | 74 |
