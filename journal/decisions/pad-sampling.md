# From key bits to symbols of any prime

**Problem.** A word of w bits gave k symbols if it was below p^k ([field-and-packing.md](field-and-packing.md)). That is cheap
only if p^k is just below a power of two. Near 10,000 such a prime is always close; near 60 there are few primes, and
pads are half as long, so fixed costs count twice. Size of a pad of 5,000 symbols, over the entropy of its symbols:

| p | 59 | 61 | 67 | 71 | 97 | 173 | 179 | 181 |
|---|---|---|---|---|---|---|---|---|
| Words, rejection margin and MAC key | 1.115 | 1.092 | 1.463 | 1.154 | 1.016 | 1.155 | 1.053 | 1.011 |
| Lanes (chosen) | 1.005 | 1.005 | | | 1.006 | 1.005 | 1.005 | 1.005 |

Of the old figures, the 32-byte MAC key is 0.007 to 0.009. The [tags](faulty-hospitals.md) that replace it take about 8 bytes.

**Lanes.** The quotient of a division is still uniform, so it is kept and extended with fresh bits instead of being thrown
away. Rejection then has probability below 2^-31 per step: about 1e-7 for a reference pad and 1e-4 at 32 million parameters. So
there is no margin; a rejected pad costs its upload. The symbols stay exactly uniform.

Each lane wastes its last 4 bytes, and its steps are sequential NumPy calls. With 256 steps that is 0.45% of the key and
0.45 ms per batch of pads. 128 steps would save 0.2 ms for another 0.45%.

**Rejected.** Merging quotients pairwise needs only a logarithmic number of calls, but their ranges do not fill a word, so
rejections are up to 256 times likelier and a margin returns. Reducing long words without rejection is only statistically
uniform, and would have weakened the theorem.

## Merging lanes after all

The 257 sequential steps were 5% of a hospital's CPU time. The objection to merging assumed that every step fills the word. If a step
instead takes just enough key bits to leave a range between 2^31 and 2^32, two states multiply to between 2^62 and 2^64, and a merge
rejects with probability below 2^-30 for any prime. A pad now starts with one lane per 16 to 32 words, and halves them with one merge and one
ordinary step per level. Only the last lane's state is wasted. Medians of 30 alternating calls after a cache flush, on a loaded machine:

| Prime, symbols, pads | Steps | Pad bytes | ms |
|---|---|---|---|
| 59, 5,007, 39 | about 250 to 31 | 3,884 to 3,852 | 1.99 to 1.41 |
| 59, 5,007, 5 | about 250 to 31 | the same | 0.79 to 0.53 |
| 307, 3,300, 600 | about 250 to 32 | 3,528 to 3,512 | 13.2 to 11.6 |
| 59, 50,007, 39 | about 250 to 41 | 38,581 to 38,378 | 8.98 to 9.25 |
