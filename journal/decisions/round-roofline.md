# The roofline of a round

**Problem.** Once key is cheap, CPU, round trips and the leader limit the rounds. Every speed target was already met when
first measured, so the work went to the distance from the roofline, to memory, and to the slowest rounds. Wall times are
from an idle 32-core AMD EPYC virtual machine. Profiles (py-spy, perf) are from the same model under a load of about 60.

## Roofline: 40 hospitals, 150,000 values, 35 participants

| One hospital's work | ms | From |
|---|---|---|
| Noise and rounding | 2.5 | profile |
| MACs, pads to symbols, checksum, coding, response | 4.5 | masking-arithmetic.md |
| 35 manifest and 23 list signatures | 4.5 | 78 µs each |
| TLS for 0.66 MB of key, a 0.35 MB upload and a 0.3 MB aggregate | 1 | 1.3 GB/s per end |
| Random update, applying and hashing the aggregate | 2 | profile |
| Sum | 14.5 | measured: 38 |

The rest has no single owner. Of a hospital's CPU, 30% is the interpreter (aiohttp, asyncio, the state machine), 22% the
kernel (sockets, two durable writes), 16% signatures and MACs, 13% NumPy and noise, and 8% TLS with the dropouts' handshakes.

The serial path is an estimated 65 ms: masking 6, the leader's 35 uploads 17, the holders' signatures and fetches 8,
confirmations and responses 5, decoding 3, 40 copies of the aggregate 9, the next update 3, and three commits of about 5.
Measured: 200 ms, with 9 of 32 cores busy. The leader is the bottleneck. It spends 21% of its profile sending, and 11% on
the handshakes of the five hospitals that drop out.

**Round trips.** Open's commit takes one, Close's and Save's two each (blob, then etcd), the eight messages four, and
Publish with the next Status one: ten, or 0.8 s at 80 ms. From Open to Save that is 0.64 s, against 0.82 s measured. Key
allows a round every 1.6 s. `wan` and `large_update` take 1.7 to 1.8 s, because the scheduler waits 1 s for the dropouts.

**400 hospitals.** A round of 358 updates takes 2.0 s, nearly all of it on the leader's event loop: 5.5 ms per update, or
650,000 updates/h. Sending is 26% of it, handshakes 12%, decoding uploads 9%, stock reports 6% and signatures 3%.

## What each change gained alone

| Change | Before | After | Measured on |
|---|---|---|---|
| Write frames in 128 KiB chunks, with flow control | 132 ms, 308 MB | 102 ms, 195 MB | one 3 MB frame to 40 connections |
| | 70 ms, 331 MB | 70 ms, 271 MB | one 400 KB frame to 200 connections |
| | 748 MB | 493 MB | the coordinator in `large_update` with unlimited key |
| Fixed malloc thresholds | 1,624 ms | 1,528 ms | hospitals' CPU per round, `unlimited_key` |
| | 6,575 ms | 5,778 ms | the same with 1.5 MB updates |
| Start the training thread before the fsync | 44 to 48 ms | 41 to 49 ms | Save to Open; no gain on this disk |
| Keep uploads encoded until Close | 4 bytes | 2.1 bytes | per symbol at 400 hospitals; not timed alone |
| End a round that awaits only silent hospitals | 17.6 s (loaded machine, also other causes) | 4.3 s | longest gap, half of the sites cut off |
| Wait once per round for a paused holder | 1.08 s | 0.79 s | median gap, two pauses per round |
| Wait 0.8 s instead of 0.6 s for returning hospitals | 121.1 | 122.8 | participants, `hospitals_150`; 4% fewer updates |

Each pair is one run; the first two rows are CPU time on the loaded machine. The last change gained 6 participants in simulation, and 4 on more even links (117.3 to 121.6, for 9%
fewer updates); on the scenario itself it is within the noise. `hospitals_150` stayed only 2% above its 120 participants, until the wait rose to 1.3 s ([readiness.md](readiness.md)).
Faster rounds lower that figure, since a dropout of 1 s then misses the next round too. That is also why the hospital
that `hospitals_400` drops most often is in only a fifth of the rounds.

## Against the baseline commit

`f2e219b` and the tuned code alternately, three runs each. These include all other changes between the two.

| | Baseline | Tuned |
|---|---|---|
| `unlimited_key`, 15 s: updates/h | 545,760; 580,800; 524,657 | 588,240; 540,726; 571,441 |
| Hospitals' CPU ms per round | 1,688; 1,591; 1,735 | 1,464; 1,609; 1,529 |
| Open to Close, ms | 128; 114; 128 | 110; 117; 112 |
| Longest gap, s | 0.58; 0.47; 0.55 | 0.47; 0.76; 0.74 |
| `large_update` with unlimited key, 10 s: updates/h | 104,400; 99,720; 102,960 | 104,760; 93,243; 106,565 |
| Coordinator's peak MB | 1,128; 1,002; 989 | 523; 433; 430 |

The throughput gain, 5% in the median, lies inside the baseline's range and so is not established. Hospitals use 9% less
CPU, and the coordinator less than half of the memory with large updates.

A second comparison, `f2e219b` against `071b153` for 40 s each, met a contended host and shows no difference either. In
rounds/h, with the seconds that the virtual CPUs waited for the host in parentheses: 12,600 (118), 13,860 (94) and 10,350 (132)
against 5,400 (373), 15,300 (44) and 11,700 (89). The rate follows that wait and not the commit. The 5,400 is below the target of
7,200; in that run the machine got less than half of the CPU time that it asked for.

## Silence

A phase's timeout starts when 60% have answered, so with half of the sites cut off it never started. Treating a missing
heartbeat as a failure would be wrong: heartbeats queue behind an upload, so every hospital on a slow uplink would look
dead. The leader therefore compares each connection's received bytes four times a second, and counts checks instead of
seconds, so that its own pause makes nobody silent. A phase ends once it awaits only hospitals that have been silent for
eight report intervals (3.2 s up to 160 hospitals, 8 s at 400), or for a paced round's spare time if that is longer.
They are not disconnected, and a late message still counts. A partition that cuts only the direction towards the hospitals
still costs the whole timeout.

A paused holder used to be awaited three times: for its upload, for its acknowledgement, and before the next round. Now
the second wait happens only if no list exists without it, and the third only for a holder that had acknowledged.

## Wrong guesses, and what was not built

- **libsodium for signatures.** The guess was a third of OpenSSL's time. It takes 60 µs against 78: 1 ms per round for a dependency.
- **Reading TLS into a shared buffer** (`BufferedProtocol`): 170 against 162 ms for 40 frames of 3 MB, and 96 against 86 for 200 of 400 KB.
- **The training thread's share of the GIL, stock polls and idle coordinators** were suspects. Training is under 3% of a
  hospital's profile, and stock calls 2% of a key server's.
- **Cheaper handshakes.** One costs 3.7 ms per side. OpenSSL also sends and parses the authority's certificate, and Python
  offers no switch for that; asyncio cannot resume a session. Real hospitals rarely reconnect.
- **An append-only version file.** The two durable writes are 14% of a hospital's samples when 40 share one loaded disk. One
  fsync in place of two would save a few milliseconds, for a second format with torn-write recovery.
- **Ingest spread over the replicas.** One leader carries 400 hospitals at 1.5 to 2 times the target; see scaling-beyond-400.md.
- **The first round from empty pools** takes 3.5 to 6 s at 150 hospitals and 6.5 to 10.6 s at 400. A slow link between two
  holders needs about 3.5 s for its two pads. The remainder at 400 was not profiled. It happens once per deployment.
  Two of the three final runs took 8 s, against at most 6.4 s in the three before, and the planner's new second search was the suspect.
  It was not the cause: four alternating runs each of `74b0141` and `bc7c639` had the same median, 5.43 s, and the one slow run was the older commit's.
