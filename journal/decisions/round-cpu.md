# CPU per update, and the rate of rounds with unlimited key

**Problem.** `unlimited_key` should take 30% less CPU per update than `857656b`, and give 1.3 times its rounds. **Neither is met.**

Runs alternate on an idle 32-core AMD EPYC virtual machine, for 20 s each, with no violation in any. They include all other changes between the commits.

| | `857656b` | `07450f2` |
|---|---|---|
| CPU ms per update | 68.2; 62.5; 65.6 | 50.0; 49.1; 49.6 |
| Rounds | 136; 152; 143 | 142; 145; 143 |
| Participants | 32.6; 32.5; 32.6 | 31.8; 32.0; 31.8 |

Two later comparisons, of `234649a`, met a busier host. Both are `857656b` first.

| Duration; the virtual CPUs' wait per run | CPU ms per update | Rounds | Participants, medians |
|---|---|---|---|
| 20 s; 3 to 43 s | 60.1; 63.5; 62.0 against 47.7; 50.5; 47.8 | 161; 138; 147 against 146; 130; 148 | 32.6 against 31.8 |
| 40 s; 23 to 120 s | 72.1; 72.0; 76.1 against 58.0; 64.4; 63.6 | 242; 251; 225 against 250; 218; 230 | 33.1 against 32.4 |

Each version abandoned one round in these six runs. A coordinator's peak memory fell from 480 to 160 MB, and a hospital's rose from 106 to 107.

## CPU

A sampler of CPU time in every process gave a flat profile. Of the busy time, the interpreter has 37%, NumPy and BLAS 19%, the kernel 17%
and OpenSSL 11%. No function of a hospital has over 8%. The same arithmetic takes about twice as long among 47 processes as alone, presumably
because its caches are cold.

| Change | Gain by itself | Measured on |
|---|---|---|
| MACs for signatures ([linear-control.md](linear-control.md)) | 66.8 and 71.6 to 62.0 ms per update; signature checks were 10% of a hospital, and MACs are 2.5% | 8 cores, 25 s |
| Two inodes take turns for the version file | 14.7% to 2.9% of a hospital's samples, from two machines; no gain in the runs on 8 cores | Profiles |
| Merged lanes ([pad-sampling.md](pad-sampling.md)) | 1.99 to 1.41 ms, twice per update | Alternating calls |
| Syndromes with one Cooley-Tukey step | 1.2 to 0.7 ms for both passes | Line profile |
| Symbols from int8 without widening | 175 to 34 µs, twice | Alternating calls |
| One reduction per hash instead of one per block; one training thread | Not timed alone | |

The cost of a new inode depends on the file system's state: it was 12% where many runs had deleted files, and invisible on a fresh machine.

**Wrong guesses.** Resuming TLS sessions would not help: a handshake took 5.6 and 5.3 ms at its two ends, 5.0 and 5.1 with a ticket, and
5.2 and 3.8 from the server's cache. Python copies a session by encoding it, and OpenSSL 3.0 is slow to decode its certificate. Handshakes were
12% of all CPU time, so hospitals now dial their standby routes later instead. Transposed, batched and float32 products for the dense syndromes all
took 1.1 to 1.7 ms; only fewer products helped. Huffman coding without runs saves the leader 0.3 ms and the hospitals nothing.

**Not built.** Checksums in float32 with split weights would save 0.3 ms per update. A compiled kernel for pads, tags and health tests might save
8 ms, enough for the target, but every site would need a compiler or a binary wheel for its platform.

## Rounds

The new scheduler and data path first gave 0.67 times the rounds, which no 8-core machine showed, since both versions saturate it. Rounds per 15 s:

| Version | Rounds | Period, ms | What bound it |
|---|---|---|---|
| `857656b` | 104 to 113 | 119 | The uploads and acknowledgements |
| The new scheduler and data path | 72 to 76 | 178 | Readiness |
| With overlap forced, uploads spread over the followers, or both | 72 to 78 | 175 | Readiness: none of these gained anything |
| The next update starts when a plan claims the last | 71 to 78 | 165 to 190 | The leader's one core, with all uploads |
| The same, with uploads spread | 92 to 96 | 145 | Hospitals that had missed a round |
| Periods counted by round ID, and a start before the expected plan | 107 (143 in 20 s) | 122 | See below |

The first guess was the overlap rule, and the second the leader's CPU. The cause was the grid that hides a hospital's training time
([training-time.md](training-time.md)): an update counts as ready 0.1 s after its start at the earliest, and it started only after the last one was
masked, up to 58 ms into the round. Lowering that floor, or counting it from an earlier time, would have weakened the protection.

A hospital whose plans come within twice its training time now starts the next update at the claim. Within 1.5 times, it starts 0.35 of that time before the
expected plan, on a model that is that much older. Its ledger then reserves two uploads. A first rule predicted the wait instead of the period,
and discarded every third update at a period of 1.6. The leader spreads the uploads once they take a third of the period: at half, a leader that was short
of CPU time never did, because its period grew with them.

The floor allows 10 rounds per second, 1.4 times the release. The rest is the scheduler's wait for the four or five hospitals that have just returned,
and so could not start early. It is worth 20 ms by the scheduler's measure, the square of the list per second.
