# Health tests of key material

## Problem

Nothing tested key. With a link stuck at zero, the upload showed the update.

## Options

| Test | Finds | Misses |
|---|---|---|
| Repetition count and adaptive proportion (NIST SP 800-90B, 4.4) | A stuck or strongly biased byte | One 256-bit key repeated under new IDs: 16 matches per window, below the cutoff of 27. A stuck bit |
| Bias: set bits, and constant bit positions | A stuck bit | Repeats |
| A hash of each pad | An identical pad | A replay at another alignment or size. Not built |
| Fingerprints of 16-byte samples | Repeats at any shift, across links and directions | Replays older than the history or the process |

Samples start at every key, at every pair of equal bytes (so they follow the content), and where a window's first byte
recurs (so a short period without a pair is found). The history keeps every key's start and about 8 pair samples per
pad; a shifted replay of a whole pad has none of those with probability e^-8. It has 2^18 entries, 2 MiB: about 10 minutes
at 40 hospitals and a round per second, and 90 s with 1,024-bit keys at the reference rate.

A fingerprint is a 64-bit linear function of used key, so the history stays in memory. Key IDs alone go to disk.

## False alarms and uniformity

The usual false alarm rate of 2^-20 per sample would reject one 4 KB pad in 256. Every cutoff is set for 2^-64 instead.

| Test | A 4 KB pad | A 1 MB pad |
|---|---|---|
| Repetition count | 2^-52 | 2^-44 |
| Adaptive proportion, bias | 2^-62 | 2^-55 |
| History: 2^-46 per stored sample | 2^-43 as one key; 2^-39 as 256-bit keys | 2^-43; 2^-31 |
| Samples of one reply against each other | 2^-48 | 2^-37 |

Rejection conditions the key on passing. The accepted pad is uniform on the passing strings, at statistical distance ε, the
sum above, from uniform. Secrecy is thus statistical instead of perfect, still without a computational assumption. Whether a
link fails does not depend on the update.

## Cost

About 3.4 ns per byte for replies of 130 KB, as much as generating the key: 1.2 ms per update with 8 KB pads. The
profile is flat; the history's cache misses are a quarter. On the batch path only the sender tests a pad, because the round
verifies that the copy is equal. The recipient records the copy's start, so that it never masks with key that it has
received.

## The cost of the look-up at every offset

With devices, the Bloom filter cost two cache misses per key byte. A fingerprint's bits now lie in one word, four instead of two, and the
fingerprints of all offsets come from two slices instead of two gathers. Together, on blocks of 12.8 KB after 12.8 MB of history, in three alternating runs on a busy
32-core machine: 211, 204 and 178 ns per byte before; 119, 118 and 111 after. The filter only spares a search, so the results of the tests are the same.

That measured a young history. A full one, which 40 hospitals at the reference rate have after three minutes, took 218 to 262 ns per byte: the filter's
false matches were searched in 128 segments. Two changes, measured together in alternating runs:

- The history has 8 segments of 2^19 instead of 128 of 2^15, and the open one is a few sorted runs. It can hold one segment more, 4 MiB.
- The filter knows a sample by its *anchor*, the one of its nine 8-byte words whose first two bytes are lowest. That depends on the sample's content alone, so
  a replay has the same anchor, and only the fifth of the offsets that are some sample's anchor need a look-up. The same replays are found.

| History | Before, ns per byte | After |
|---|---|---|
| 13 MB, every 16 bytes stored | 112; 113 | 97; 86 |
| 70 MB, full | 218; 252 | 55; 60 |

Rejected on paper: storing minimizers instead of aligned samples, which doubles the history and changes which short replays are found.
