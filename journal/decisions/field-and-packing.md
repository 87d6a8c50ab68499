# Field and packing

The key packing below was replaced; see [pad-sampling.md](pad-sampling.md).

Key is the scarce resource, so the bits of key per symbol scale the main number directly. Bytes on the wire are cheap,
and the leader's CPU is not. The two therefore use different packings.

Timings: one core of a shared 32-core AMD EPYC machine under a load of about 60, NumPy 2.4, medians of 21 calls.

## Key: words of any bit length

A w-bit word below p^k yields k symbols; a larger word is rejected. The first plan was whole-byte words, because
10,321^3 fits five bytes almost perfectly. That fit is an accident of 40 hospitals. Key bits per symbol, with
rejections, for the best prime of each kind:

| Contributors x bound | log2(range) | Whole-byte words | Any word up to 64 bits (chosen) | p, w, k |
|---|---|---|---|---|
| 35 x 127 | 13.12 | 13.33 | 13.27 | 9,739, 53, 4 |
| 40 x 127 | 13.31 | 13.33 | 13.33 | 10,321, 40, 3 |
| 41 x 127 | 13.35 | 14.01 | 13.51 | 11,579, 27, 2 |
| 70 x 127 | 14.12 | 16.00 | 14.25 | 19,483, 57, 4 |
| 150 x 127 | 15.22 | 16.00 | 15.26 | 38,959, 61, 4 |
| 400 x 127 | 16.63 | 18.67 | 16.67 | 104,021, 50, 3 |
| 40 x 7 | 9.13 | 9.41 | 9.29 | 587, 46, 5 |
| 40 x 1 | 6.34 | 6.91 | 6.60 | 97, 33, 5 |

Bit-level words give 12% more rounds at 70 and at 400 hospitals, and 5% at 150. Word boundaries repeat every eight words
at most, so extraction is at most eight strided loads per batch. Words above 64 bits would recover the remaining 0.2 to
4%, but need multi-word division; not built. GF(2^m) wastes nothing, but its addition is not integer addition.

## The rejection margin

The reference pad has 5,358 symbols: 1,786 words, with 0.15 expected rejections. A closed-form Bernstein bound at 2^-40
would reserve about 22 words (1.2% of the key, by calculation). The exact negative binomial tail at 2^-32 reserves 6. With
the 32-byte MAC key the pad has 8,992 bytes, 0.9% above the entropy of its symbols' range. Exhaustion costs one upload and
no secrecy, so 2^-32, less than one pad in six weeks at the reference load, is enough.

Rejected words are replaced in place from the margin. Compacting the row instead would move every later word.

## Wire: plain integers

Decoding one reference upload of 187,530 symbols:

| Encoding | Bytes | Decode and validate |
|---|---|---|
| Three symbols in five bytes | 312,550 | 0.21 ms |
| Two bytes per symbol (chosen) | 375,060 | 0.005 ms (0.02 ms from a cold buffer) |

The plain form is a view of the received buffer plus one maximum. It costs 20% more upload bandwidth, which is the
trade-off to revisit if hospitals' uplinks ever limit a round. At 400 hospitals symbols have 17 bits, where four-byte
integers would double the upload; two bytes plus a bit plane take 412 KB and decode in 0.17 ms. Adding an upload to the
int32 accumulator takes 0.1 ms, so 400 uploads cost the leader about 0.11 s of arithmetic.

The T + skip_limit rows that are zero by construction are not sent: 4 of 39 at the reference load.

## Wire: the true width

Narrow fields made the plain form wasteful: the 9-bit symbols of 1,000 hospitals travelled as 16 bits. Symbols now take the prime's bit length.
One upload of 186,000 symbols, the best of nine timings on an idle core:

| Prime | Bytes, plain | Bytes, packed | Encode; decode, µs, plain | Packed |
|---|---|---|---|---|
| 61 | 186,000 | 139,500 | 3; 3 | 83; 53 |
| 71 | 186,000 | 162,750 | 3; 3 | 86; 70 |
| 389 | 372,000 | 209,250 | 5; 5 | 105; 52 |
| 104,021 | 395,250 | 395,250 | 74; 86 | 171; 114 |

That is 0.15 ms of an update's 65 ms, before what TLS and the record's hash save on fewer bytes. One bit plane per bit would need up to seven passes over all symbols.
Cutting the symbols into eight rows, and packing each column, needs about two at any width.

The masked sum of a closed round is stored in this encoding. It needs no migration: an upgrade restarts every hospital, so no earlier release's round can be unmasked.

Numba would halve these times, and fuse pad sampling and masking too. Loading it with one cached function costs 40 MB of private memory and 0.3 s of CPU time per process.
That is 40% more memory per hospital and a slower return from each crash, while all of `masking/` takes 17% of a hospital's time at 150,000 values. It was not adopted.
