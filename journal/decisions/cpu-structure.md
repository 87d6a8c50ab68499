# Wakeups, key calls and the leader's thread

**Problem.** The targets were 33 ms of CPU per update on `reference`, 80 ms on `field_network`, and 1,600,000 updates/h on `jobs_unlimited_key`.
On an idle 32-core AMD EPYC virtual machine, `1779c881` had 73 ms, 211 ms (on 8 cores) and 1,117,620. [Two](cpu-per-update.md) [attempts](round-cpu.md) had tuned
functions, so this one counted events and tried to remove whole classes of them. **All three targets are missed, the CPU targets by far.**

Figures without a remark are from that model under a load of 45 to 110, in ms per update. The profiles come from a `SIGPROF` handler in C that walks the
interrupted thread's Python frames, so they count CPU time in all threads and no waiting. It adds about 7%. Rows of two profiles are good to about 10%.

## Counts

`cpu_s` starts after the start-up, so imports and key agreements are not in it, except those of restarted hospitals (0.5% of `field_network`).
A hospital on `reference` makes about one update per second. In that second, from `strace`:

| Event | Count | Of which |
|---|---|---|
| System calls | 640 | 164 futex, 114 epoll, 104 getpid (asyncio's check for a fork), 55 stat, 43 for TCP's byte counters, 6 fsync |
| Timer wakeups | about 22 | 8.5 heartbeats, 4 route ticks, 2.5 stock reports, and the main loop once more after each earlier deadline |
| Thread handoffs | 5 | Two for the record of sent data, the version file, training, the bundle's check |

A wakeup costs 0.1 to 0.3 ms whatever it does, because its code is cold: a heartbeat took 190 µs, of which the system call had 30. The same holds inside a round.
`perf` finds no symbol above 4% but the interpreter's loop, and NumPy's dispatch costs as much as its kernels. So the cost follows the number of calls.
On `field_network` a hospital makes about 50 key requests per update, and polls each of 39 links 5 to 15 times per second.

## Changes

| Change | Before | After | Of |
|---|---|---|---|
| Persistent connections with aiohttp's parser, without its `ClientSession` | 23.1 | 9.0 | A hospital's requests, `field_network` |
| A Bloom filter for the history of the health tests, also without devices | 13.7; 2.2 | 8.5; 1.5 | Health tests on `field_network`; on `reference` |
| Links that are not filling are polled every 0.4 s; buffers know their oldest key | 8.8 | 4.9 | The polls, `field_network` |
| Stock reports every 0.8 s instead of 0.4 s | 68.4 | 66.0 | All roles on `reference`, side by side, at the same rate |
| The main loop's timer moves without a wakeup; paths of the consent files are joined once | 1.3 | 0.4 | That loop |
| Heartbeats from a timer's callback | 1.6 | 1.3 | Heartbeats |
| Routes are checked every 0.4 s if heartbeats are as rare, and an unchanged beacon causes no poll | 4.7 | 3.9 | ms per second of a hospital between paced rounds |
| Threads without `concurrent.futures`; the record of sent data without file objects | 3.5 | 1.8 | A hospital's worker threads |
| One TLS record per small frame, and no queue for it | 0.42 | 0.35 | A hospital's control messages; within the error |
| [Anchors and larger segments](key-health-tests.md) | 235 | 58 | ns per key byte of a real device. No scenario has one |
| A Bloom filter for the record of key IDs; one authorization per session and roster | | | Not timed alone. The filter matters once the record has many segments, which takes longer than a scenario |

**A leader whose thread is busy relays no hospital.** Below 100 hospitals it took a third of them, which is right where links are the limit. With eight unpaced jobs its thread
is the limit, and half of the cores were idle. It now measures that thread. A rule by uploads per second would need no clock, but would give up a link that limits the rate.

Without hospitals, that thread spent 565 ms per second at 4.7 rounds: 65 on planning, 78 on decoding and storing sums, 52 on responses, 38 on closing, 27 on stock reports.
Responses are now verified together once they suffice, and one by one only if the batch fails. That, a cached decoder for the check of a sum's tags and a table
of inverses save an estimated tenth of the thread. They are not in the figures below, and were not timed alone.

## Results

These include all other changes between the commits. No run had a violation.

| | `1779c881` | After | Conditions |
|---|---|---|---|
| `reference`, ms per update | 83.0; 82.3 | 76.4; 75.6 | Two pairs of 90 s, side by side, at a load of 37 and 66 |
| The same: updates/h | 150,920; 151,080 | 154,240; 147,800 | |
| `field_network`, ms per update | 211 | 169 | One run each, on 8 cores of the idle machine; the second beside three other scenarios |
| The same: updates/h | 99,480 | 104,323 | |
| `jobs_unlimited_key`, updates/h | 1,117,620 | 1,304,495 | One run each, idle machine. Without its faults: 1,317,035 |

The last still leaves 15 of 32 cores idle, and its rounds wait at the leader. `unlimited_key` gave 744,140 in one run, where `ac01ed3` had 808,000; the cause is not known.

## Roofline

| `reference` | ms |
|---|---|
| A hospital's arithmetic, from single-process timings and the profile: training 1, noise 2, pads and tags 2.6, masking 2.4, health tests 1, response 0.3, aggregate and model 2.5 | 12 |
| The servers' arithmetic, and the kernel's generator | 2.5 |
| TLS handshakes of five dropouts per round, at both ends, in OpenSSL 3.0 | 4.5 |
| System calls, TLS records and fsyncs | 9 |
| etcd | 2 |
| Sum | 30 |

These are estimates. A target of 33 thus leaves 3 ms for all interpreted code, which takes 30. Only compiled state machines and kernels would come near it.
On `field_network`, the standard's 16 KB per request need 27 requests per update, at about 1.2 ms for both ends, and JSON for 3,400 keys.

## Tried or considered, and not kept

- **Huge pages** for the heaps, against TLB misses under nested paging: 88.7 against 88.6 ms side by side.
- **Drawing from a slow pool only once it holds a whole request**, up to 6 s: 6% fewer requests and 192 against 199 ms, in one pair of runs. It delays the key of the links that limit the rate.
- **Fast heartbeats only during rounds** would save about 2.4 ms. The leader's silence rule would need a second mode, and a hospital that hangs between rounds would be listed.
- **Timers on one grid across processes** would batch the leader's wakeups, but only where all nodes share a clock, as in a benchmark.
- **inotify for the consent files** misses changes on network storage, so the checks before each masked write stay.
- **Optimistic decoding**, which verifies responses only after a wrong sum, would save the leader 5%, but no longer name a faulty holder whose response is not used.
- **Cheaper fingerprints of key IDs** would save 2.5 ms on `field_network`, for a third format of their record.

## On an idle machine

| Load | `ac01ed3` | `1779c881` | Later |
|---|---|---|---|
| `unlimited_key`, 20 s, three alternating runs | 797,940; 760,680; 759,780 | | 711,720; 745,763; 758,352 (`d7b56f13`), with the same 54 ms per update |
| `jobs_unlimited_key`, one run each | | 1,117,620 | 1,304,495 (`9e75123f`); 1,455,750 with batched response checks (`d7b56f13`) |
| `hospitals_1000`, one run each | | 1,246,480 with 64 hubs and no kill | 1,058,544 with 128 hubs and a killed leader (`d7b56f13`): 87 ms per update, and 295 KB of key |

At 1,000 hospitals the machine's CPU binds: 2,200,000 updates per hour would leave about 45 ms per update on 32 virtual cores.

Three alternating runs of 100 s, four scenarios side by side on 8 virtual cores each. Updates per hour, then CPU ms per update:

| Scenario | `ac01ed3` | `5dbbe03f` |
|---|---|---|
| `reference` | 159,984; 160,561; 156,528 at 68.6; 66.7; 65.6 | 157,500; 158,040; 157,501 at 61.8; 62.0; 62.2 |
| `wan` | 125,784; 124,920; 127,224 at 78.1; 76.6; 73.3 | 140,473; 140,832; 140,509 at 67.5; 67.5; 67.9 |
| `site_churn` | 19,764; 29,700; 25,164 | 108,901; 103,285; 102,528 |
| `field_network` | 107,172; 109,116; 108,792 at 203; 197; 191 | 102,168; 104,220; 102,348 at 166; 162; 165 |

`field_network` lost 6%, mostly [to the rarer reports and polls above](losses-against-0.4.0.md).

## A second look

Both profiles come from a timer on the main thread's CPU clock, at a load of 110.

**The leader of `jobs_unlimited_key`**, at only 2.5 rounds per second, in percent of its thread: decoding sums 11.5, planning and opening 13.6, advancing rounds 13.7,
messages 15, of which stock reports have 5.3, sending 3.9, TLS and framing 5 without handshakes, replication about 10. No function has 2 by itself; zlib's compression has 1.8.
Each follower used over half as much as the leader.

| Change | Before | After | CPU time of |
|---|---|---|---|
| The links of all hospitals in common arrays | 1.24 ms | 0.30 ms | Reserving a round of 40 |
| The same | 0.61 ms | 0.40 ms | The network for one decision |
| A sum's bytes are decoded in their own width | 1.07 ms | 0.80 ms | 150,000 values, at the leader and at every hospital |

These are medians of 200 alternating calls in one process.
The leader also keeps `can_overlap` per model version, which had 0.6% of the profile. Together that is about 3% of the profile, so **the 10% that the target needs were not found**.

- **Decoding in a thread** was not built. It makes some hundred short NumPy calls, and after each the thread may wait 5 ms for a busy leader's GIL.
- **Huffman coding without runs** took 1.74 ms for a sum instead of 1.72.

**`field_network` against `reference`.** With 14 hospitals and links three times as fast, 43% of a hospital's main thread went to the devices' key, which `reference` gets in two calls per server:
HTTP and TLS about 17, JSON and key IDs 6, health tests 7, polls and link messages 7, and the rest of the refills. The key servers used another 30% of the hospitals' time, and the harness's
proxies 8%. Nearly all of that follows the standard's 128 keys of 128 bytes per request, and a status call and a draw per link every 3 s: about 52 requests per update. Nothing of it was removed.
