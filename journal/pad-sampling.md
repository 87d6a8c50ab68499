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
