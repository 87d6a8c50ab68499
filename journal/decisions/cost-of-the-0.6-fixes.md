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

A whole `consortium` at `376c7274` saved 691 rounds under 51 faults, without a violation or an unexpected exit. Tests loaded that machine, and its paced jobs were not always on time, so its rates say nothing.

The code for GPUs has still not run on one, since none could be started.
