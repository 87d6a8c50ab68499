# Where the time goes with 1,200 hospitals

One run at `a3091d7c`, on an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GB. Nothing was tuned.

```sh
python -m benchmarks.time_breakdown runs/time scenarios/hospitals_1000.toml --duration 100 --set federation.hospitals=1200 \
    --set 'dropout=[{count=150,phase="any",action="disconnect",duration_s=1.0,zipf_exponent=0.8}]'
```

That is one job of 150,000 parameters, with 64 hubs, five coordinators, eight key servers, and one dropout in eight. It is about the largest size of this machine: a hospital takes 100 MB, and 8 GB were left.
The run saved 34 rounds with 32,851 updates, abandoned one, and had no violation. A "machine" below is a node's process, and all of them share the 32 cores.

| | Measured | Limit, and how it is counted |
|---|---|---|
| **Time per saved round** of 966 updates | **2.94 s;** 2.37 s between two typical rounds | **0.91 s:** 966 × 30 ms / 32 cores. The 30 ms are an [estimate](cpu-structure.md#roofline) of arithmetic, TLS, system calls and etcd, made for 40 hospitals. The run took 80 ms |
| Updates per hour | 1,180,000 | 3,840,000 by that CPU time. The key allows about 8,300,000: 780 MB/s from 74,720 links, at the measured 339 KB per update |

| Phase: seconds after the round opens, median over rounds | Nodes | 50% | 90% | Last | Long tail |
|---|---|---|---|---|---|
| The plan is accepted | 1,010 | 0.40 | 0.66 | 0.77 | 0.11 |
| The pads have arrived, and the update is masked | 1,010 | 1.08 | 1.45 | 1.65 | 0.20 |
| The leader commits the list | 1 | | | 4.21 | |
| A holder confirms the list | 46 | 4.42 | 4.49 | 4.94 | 0.45 |
| A holder responds | 44 | 4.69 | 4.76 | 5.01 | 0.25 |
| The leader commits the save | 1 | | | 6.78 | |
| The version is on a hospital's disk | 1,124 | 7.23 | 7.55 | 9.08 | 1.53 |

| Single requests, in seconds | Count | Typical | Slowest 1% |
|---|---|---|---|
| A sender's key (`enc_keys`) | 38,107 | 0.59 | 2.02 |
| A holder's copies (`dec_keys`) | 7,593 | 0.11 | 4.36 |
| A round, from its opening to its save. Three overlap | 34 | 6.78 | 7.53 |

| Part of the time | Computing | In the kernel: sending, receiving and writing | Waiting for a core | Waiting for the disk | Waiting for others |
|---|---|---|---|---|---|
| **Until 90% of the updates are masked, 1.45 s** | | | | | |
| Hospital | 1.8% | 0.3% | 9% | 6% | 83%: for the plan (0.42 s), then for its key (0.54 s), then for the round |
| Key server | 17% | 9% | 60% | 0% | 14% |
| The busiest coordinator | 38% | 3% | 63% | 4% | None |
| Another coordinator | 32% | 6% | 65% | 2% | None |
| The 32 cores | 25.2 | 4.5 | | 0.4 | 1.8 idle |
| **From then until the save, 5.33 s** | | | | | |
| Hospital | 1.6% | 0.2% | 6% | 6% | 86%: for the list and the sum |
| Key server | 15% | 7% | 37% | 0% | 41% |
| The busiest coordinator | 53% | 5% | 46% | 3% | None |
| Another coordinator | 47% | 8% | 49% | 4% | None |
| The 32 cores | 22.6 | 4.1 | | 0.9 | 4.3 idle |

**Method.** The phases and requests come from the nodes' events. Four times per second, the script reads the kernel's CPU and run-queue counters of all servers and of every tenth hospital, and counts their threads in uninterruptible sleep as disk time.
"Waiting for others" is the rest. Threads add up, so a coordinator exceeds 100%. Loopback has no time on a wire, so the kernel's time bounds the sending. Rounds overlap, so each window holds work of other rounds too.

**Why the last were last.** They waited for others. The last tenth of the uploads got the plan after 0.61 s instead of 0.42 s, and the key after another 0.90 s instead of 0.54 s; masking took no measurable time.
It was no fault: 11.5% of them dropped out of that round, against 11.0%. It was hardly more work: 7.5% were holders, against 5.0%. No node has a slower machine, and the tenth of the hospitals that was last most often had only 28% of those places.
I did not separate the causes of the last phase's tail; dropouts that reconnect after 1 s would explain it.

**What stands in the way.** The tails are short, and the cores are 86% busy. The hospitals take 83% of the CPU time, so the rate is 3.2 times from the limit mostly because each update takes 80 ms instead of 30.
A round's latency lies in the coordinators: 2.6 s from the last masking to the list, and 1.8 s from the last response to the save. They never sleep, and get a core only half of the time, so separate machines would shorten those steps.

**A second run,** with 1,000 hospitals, gave 1,260,000 updates per hour, 5.74 s from opening to save, and nearly the same parts of the time, but only 1.4% of disk time at a hospital.
In both, the first round was abandoned because too few holders had its pads, and the longest gap was 11 and 15 s. The likely cause is [key calls that timed out](two-delays-without-a-bug.md).
