# What the fixes of 0.6.0 cost

`0c829987` and `76306770` ran alternately, three times each, on an otherwise idle AMD EPYC machine with 32 cores. Each run had the first 130 s of both scenarios, `reference` on 8 cores and `consortium` on 20.
No run had a violation, and every paced job was always on time.

| | 0.5.0 | With the fixes |
|---|---|---|
| `reference`, updates per hour | 160,089; 161,086; 161,419 | 160,865; 161,280; 161,225 |
| `reference`, hospitals' CPU in s | 262; 268; 262 | 260; 259; 251 |
| `consortium`, weighted updates per hour | 155,244; 155,878; 160,561 | 152,899; 154,342; 159,498 |
| `consortium`, a coordinator's peak memory in MB | 818; 844; 893 | 819; 857; 860 |

`reference` is unchanged. `consortium` is about 1% lower in each pair, which is within the range of either. Neither scenario reads a data set, so the check of its checksums is not in these figures, nor is the later copy of each upload before it is encoded.

## With the fixes to the planner, the key links and the audit logs

`0c829987` and `860ea4c3` ran in the same way, but with four scenarios at once: `consortium` on 14 cores, and the others on 6 each. No run had a violation.

| Updates per hour | 0.5.0 | With the fixes |
|---|---|---|
| `reference` | 154,302; 158,428; 156,157 | 159,480; 156,379; 158,234 |
| `wan` | 139,542; 140,871; 139,431 | 140,012; 138,379; 139,237 |
| `standard_devices` | 67,819; 73,246; 71,114 | 72,222; 70,643; 71,335 |
| `consortium`, weighted | 153,724; 154,335; 152,559 | 147,363; 147,321; 147,752 |

**`consortium` has lost 4%,** in each pair and beyond the range of either. Its paced jobs were always on time, against 98% in one run of 0.5.0. I have not found which fix costs it.
The ranges of the other three overlap. The key clients' ping with a fresh nonce came later, and is not in these figures.

## With the grants of pads, the confirmed uploads and the witnesses of closed rounds

`0c829987` and `df78169a` ran as in the previous section. No run had a violation, and every paced job was always on time. Other tenants slowed the first pair, above all its run of 0.5.0.

| Updates per hour | 0.5.0 | With the fixes |
|---|---|---|
| `reference` | 153,083; 156,434; 160,311 | 149,567; 154,025; 146,493 |
| `wan` | 132,702; 138,268; 140,262 | 137,465; 136,689; 137,077 |
| `standard_devices` | 53,834; 70,975; 69,065 | 53,502; 51,092; 51,563 |
| `consortium`, weighted | 143,574; 158,562; 151,379 | 151,484; 157,889; 158,884 |

**`standard_devices` has lost a quarter** of its median, on six cores, where the CPU binds it. `reference` has lost 4%, and the hospitals take 8 to 21% more CPU in the other three scenarios (second and third pair).
I did not time the fixes one by one. On buffered key, each pad now awaits its holder's grant, which alone cost 10% with 14 hospitals. The fixes stay, because they close a reuse of pads and the loss of a saved round.
The earlier loss in `consortium` did not show again; 0.5.0's own runs differ by more than it.

## With the save quorum and the encrypted key replies

`0c829987` and `c2079c12` ran in the same way. No run had a violation. Other tenants took CPU time, above all in the first two runs of the fixes (736 and 410 s) and the second of 0.5.0 (612 s; the others 73 to 168 s).

| Updates per hour | 0.5.0 | With the fixes |
|---|---|---|
| `reference` | 159,037; 145,717; 144,554 | 152,418; 144,858; 141,120 |
| `wan` | 139,348; 124,560; 136,966 | 118,745; 127,274; 133,311 |
| `standard_devices` | 63,720; 54,166; 60,923 | 40,126; 41,788; 45,443 |
| `consortium`, weighted | 148,277; 142,087; 148,952 | 140,295; 141,181; 141,560 |

`reference` is 1 to 4% lower in each pair, and `consortium` 1 to 5%. `standard_devices` has lost 31% of its median, and 25% in the least disturbed pair. `wan`'s pairs disagree. All four together take 6% more CPU time.

## Under faults

A whole `consortium` at `376c7274` saved 691 rounds under 51 faults, without a violation or an unexpected exit. Tests loaded that machine, and its paced jobs were not always on time, so its rates say nothing.
