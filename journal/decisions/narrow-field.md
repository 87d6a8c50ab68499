# A field as narrow as the sum

**Problem.** The scheduler was at 98% of its roofline, and the field cost 13.44 key bits per value, pad overhead included.
Real sums had a deviation of 27 steps and an entropy of 6.8 bits. After the noise was resolved more coarsely they have 9.5
steps and 5.3 bits.

## Design

The update is masked modulo a small prime p. Checksums and Reed-Solomon syndromes of it are masked modulo 65,521, by the
same scheme and with a part of the same pads. The leader decodes the residues, corrects the values that wrapped, and saves
the result only if the checksums hold.

Whatever travels beside the update must be a function of the sum alone. That rules out two obvious forms: integer
checksums cut into small digits (the sums of the digits reveal the carries), and reduced residues added with headroom (their
integer sum reveals how often they wrapped). A linear map into a second field has no such problem.

The ring Z/p^k was considered instead of a second field, because a spanning group modulo p then spans for free. But its
syndromes have only p distinct locators without an extension ring, and their lowest digit is redundant. Checking the
groups' ranks in two fields is simpler.

## What each step gains alone

Key bits per value for 150,000 values, 37 holders and 30 stripes, each row with those above it. The first narrow row is
calculated; the others are `compute_pad_bytes`.

| Step | Deviation 27.4 | Deviation 9.5 |
|---|---|---|
| Worst-case field | 13.44 | 13.44 |
| A prime that no value exceeds (5.8 deviations), with checksums | 8.5 (p = 337) | 7.1 (127) |
| Syndromes, with p at least twice the holders as before | 7.72 (173) | 6.49 (83) |
| Stripes as the highest coefficients, so p only at least the holders | 7.72 | 6.21 (59) |
| The same with 64 holders' points, before and after that step | | 7.14, 6.23 |
| The best width in hindsight | 7.61 (deviation 26.6) | 6.14 |
| Entropy: the roofline | 6.82 | 5.30 |

All narrow rows assume the new [pad sampling](pad-sampling.md); with the old one they would be 1 to 46% higher, by prime.

`reference` for 180 s on an idle 8-core AMD EPYC machine, one run each:

| | Updates/h | Key per update |
|---|---|---|
| Release 0.1 | 81,000 | 339 KB |
| Lossless: the narrow field, with the noise still 4.5 steps wide | 130,400 | 206 KB |
| With the coarser step too | 157,500 | 170 KB |

So the lossless gain is 1.65 times the updates per key byte. Both new rows include that day's changes to the scheduler.

**Distance from the roofline.** The leader's widths cost 2% more than the best widths in hindsight, and 17% more than the
entropy. A uniform code with sparse corrections cannot do much better: it needs 0.8 bits above the entropy of a normal sum.

## Not built

- **Lee-metric decoding** needs one syndrome per wrap of one modulus instead of two. By calculation it gives 5.95 instead of
  6.14 bits (3%), with twice the syndromes to compute, and pays per modulus for a far outlier. Heavy tails are common without
  noise, so the code that corrects values of any size stayed.
- **Blocks of 8,192** narrow the Poisson margin and gain 0.6%, for twice the arithmetic.
- **Decoding around the previous sum** is free for the leader, but noise dominates the default sums.
- **Extension fields** would allow fewer residues than holders. At 4 and 2 bits the sums have 3.7 and 3.0 bits of entropy and
  cost 5.6 and 5.5, because p is at least the number of holders. These are not defaults.

## Choosing the width

The leader keeps 13 tail quantiles of each saved sum, one per wrap capacity, so it assumes no shape. It predicts the largest
of the last 4 sums, scaled to the contributors, plus 3 deviations of the change between sums. Recorded training sums of the
built-in head on the real X-rays, 40 hospitals, five dropouts; mean key bits per value, the first worst-case round included:

| Job | Rounds | Entropy | Hindsight | 4 sums, 3 deviations (chosen) | 1, 3 | 4, 2 | 16, 1 | Worst case |
|---|---|---|---|---|---|---|---|---|
| Noise of 4.5 steps | 187 | 6.78 | 7.61 | 7.79 | 7.79 | 7.78 | 7.77 | 13.39 |
| Normal, deviation 9.5 (synthetic) | 600 | 5.29 | 6.14 | 6.27 | 6.26 | 6.26 | 6.25 | 13.39 |
| No noise | 286 | 6.64 | 7.66 | 8.76 | 8.55 | 8.49 | 8.48 | 13.39 |
| No noise, 4 bits | 286 | 3.69 | 5.54 | 5.68 | 5.63 | 5.62 | 5.68 | 9.18 |
| No noise, 2 bits | 187 | 3.04 | 5.47 | 5.48 | 5.46 | 5.46 | 5.45 | 6.36 |

No setting overflowed once, also with the history two rounds late. The cautious one costs 3% without noise, and was kept
because a range that drifts, rather than fluctuates, needs the margin.

- **A new job has no history.** The noise's deviation is public, so it starts at twice that, one bit more, and is within
  0.2 bits after one sum. Without noise it starts with one worst-case round. A new leader first did the same, which cost each job's
  next round 12 to 15% more key and a paced job behind a trunk its interval. It now inherits the last four sums' quantiles.
- **A hospital that suddenly sends full-range values** costs one round. If it does so only now and then, the worst-case round
  that follows sees nothing, so the number of such rounds grows. A factor of 4 lost 6 of 600 rounds to a burst in every 50th
  round; 8 loses fewer.
- **A stall, found by reading.** Links that hold a narrow pad within the key's lifetime, but never a worst-case one, would
  have waited for ever after one overflow. In a key shortage the prime now doubles with each overflow instead.
- **A wrong guess: that the worst-case field is best whenever key is plentiful.** In `unlimited_key`, three alternating runs of
  25 s gave 326,000, 324,000 and 353,000 updates/h with it, and 347,000, 380,000 and 373,000 with the narrow one: half the bytes
  and float32 products outweigh the syndromes. The worst-case field pays only for paced rounds, where a lost round is slow.

## Storage

Aggregates are byte planes in one zlib stream without string matching: 5.37 bits per value at an entropy of 5.30, against 16.
Zstandard gave the same size and decoded in 0.13 ms instead of 0.66, about 1% of a hospital's CPU per round; not worth a
dependency in a stored format.

Time is linear. At 32 million values a contributor takes 0.95 s, a holder 0.26 s, and the leader 0.08 s per upload and 2.2 s to
decode, encode and verify (`benchmarks/masking_steps.py`, one core of a loaded machine).
