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

## Under faults

A whole `consortium` at `376c7274` saved 691 rounds under 51 faults, without a violation or an unexpected exit. Tests loaded that machine, and its paced jobs were not always on time, so its rates say nothing.

The code for GPUs has still not run on one, since none could be started.
