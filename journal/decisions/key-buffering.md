# Buffering device key ahead of the rounds

## Problem

Hospitals drew a pad from the device during the round. With 12 hospitals on a mock device with the limits of public
ETSI 014 implementations, a store of 100 keys of 256 bits never trained. One key per request at 10 ms saved 0 of 8
rounds, and so did status 503 on 0.5% of the requests. On the standard-only key servers every manifest carried 16 bytes
per key to every holder, and `standard_devices` was CPU-bound at 48,600 updates/h.

## Decisions

**What names a pad.**

| Option | Verdict |
|---|---|
| The device's key IDs, as before | Half the size of the pad with 256-bit keys, sent to every holder |
| One ID per fixed block | Pad sizes change from round to round, so half a block is wasted per pad |
| Byte offsets into a stream | A rollback of one end reuses key |
| **A random stream ID, a range of key indexes, and a digest of the device IDs** | Built: 32 bytes, and at most one key wasted |

The digest was missing from the first draft, on the argument that a pad's MAC exposes swapped IDs at the holder. Then the
MAC was replaced by linear checks. A leader that reorders the IDs of an offer could have made a holder compute with keys
of another pad. The digest sits in the signed manifest, so offers need no signature. Audit events keep the device IDs, so
`padsum verify` checks the same ledger as before, with expiry counted from each pad's oldest request.

**The relay is unreliable and knows nothing.** Each message repeats its end's whole state, and an offer is
[repeated when it is lost](../bugs/repeated-key-offers.md). A failover or restart therefore needs no special case at the leader.

**Stock.** The scheduler assumes one pool per link. Reporting the smaller direction alone would need two pads in each
buffer, and at a 180 s cadence the second would expire. Twice the smaller direction could promise one pad where each
direction has half. The report is the smaller direction, plus one pad once it holds one.

**The leader announces the pad size.** A hospital cannot derive it, because it grows when holders are missing. At first the
size was not refreshed between paced rounds: after a small statistics round, the next round came 58 s late.

## Measurements

`standard_devices`, one run per row. Other parts of the system changed between the rows too.

| Commit | Change | Machine, duration | Updates/h | CPU-s: hospitals, key servers |
|---|---|---|---|---|
| 8813761 | Draws during the round, wide field | 8 cores, 60 s | 47,100 | 194, 83 |
| 17d0f9c | Buffers of 1.1 pads plus the link's use in 6 s; narrow field | 8 cores, 180 s | 86,300 | 744, 295 |
| 3e9dc4f | Twice the hospital's use in 10 s; a draw every 3 s instead of 2 s | 8 cores, 180 s | 107,560 | 931, 264 |
| 870aa7e | IDs appended instead of rewriting 256 KiB; keys parsed and zeroed in bulk; full buffers from the start | 8 cores, 180 s | 131,960 | 846, 254 |

The first rule was a wrong guess. Use follows the round rate and the round rate follows the buffer, so the two settled at
one round per refill, every 2.4 s on a loaded machine. The run is still CPU-bound on 8 cores. In a profile before the last
row, the key client had about two thirds of a hospital's samples, 18 points of them in aiohttp. Not built: predicting
the stock instead of a status call before each draw would save a third of the requests.

Twelve hospitals, the default head, a mock device in one Python process, on a shared 32-core machine:

| Device | Interval | Result |
|---|---|---|
| 100 keys of 256 bits, one per request, 10 ms, 1% status 503 | 60 s | 8 of 8 rounds with all 12, 60.0 s apart within 0.1 s |
| 100 keys, 60 requests/s, copies 0.5 s late, 0.5% status 503, short replies, upper-case IDs | 10 s | 6 rounds in 70 s; the second came 9 s late |
| One link stuck at zero | 10 s | 4 of 4 rounds with all 12; both ends log the test |

The first device needs about 100,000 requests per round, near the limit of that mock on a loaded machine. `doctor` first
judged by the wide field and nearly failed it (59.3 s of 60), so it now requires the cadence only of narrow pads.

## Many jobs

One announced pad size, the largest, gave a buffer one pad for all jobs, and keys of a 64th of it: beside a pad of 2 MB, one of 4 KB took a key of 32 KB.
The leader now announces, per direction, the smallest pad, the largest, and their sum over the sender's jobs. The smallest sets the key size. Alone that rule would
cut a large pad into 32-byte keys, so keys grow up to an eighth of the smallest pad where the largest would have over 4,096.

A link with its own pool is filled for all of its sender's jobs, not only for the planned rounds: a skipped slow link would otherwise never gain a pad.
Hospitals in no cohort, and hubs towards other hospitals, buffer nothing. The leader's test for a full link therefore looks only at directions below their target.

## Found on the way

The test for repeated `dec_keys` took any error for a refusal, so one transient 503 passed a repeating device. It is now
retried.
