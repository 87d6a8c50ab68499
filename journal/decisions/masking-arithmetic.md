# Masking arithmetic

These figures precede the [narrow field](narrow-field.md), which uses float32, and the [tags](faulty-hospitals.md).

Every hospital codes an update and converts about 80 pads in every round, often on a machine that it shares with the
others. Timings: one core of a shared 32-core AMD EPYC machine under a load of about 60, NumPy 2.4, one BLAS thread,
medians. Repeats differed by up to 30%.

## What each change gained alone

| Operation | Plain form | Chosen form |
|---|---|---|
| Reduce 32,768 float products | cast and `%`: 0.35 ms; `np.mod`: 0.37 ms | `x - floor(x / p) * p`: 0.06 ms |
| Lagrange matrix, 40 holders | Python integers: 4.3 ms | barycentric, inverse table, product tree: 0.12 ms |
| Lagrange matrix, 64 holders | 20.7 ms | 0.15 ms |
| Checksum of 150,000 symbols | 750,000 hashed coefficients: 7.2 ms | five forms u.X.v, 3,880 coefficients: 0.27 ms |
| Peak memory of masking 1,500,000 values | whole matrices: 51 MB | column blocks: 7.5 to 9.5 MB |

The division is exact enough: below 2^53 a correctly rounded quotient has the true floor. Multiplying by 1/p would need
a correction pass. Products are summed in chunks that stay below 2^52, which limits the prime to 2^24 and makes results
independent of the BLAS. float32 would be exact only for primes below about 700, so it was not built.

The tensor checksum lets an error pass with probability about (2/p)^5 instead of (1/p)^5: 8e-9 for p = 83, and 3e-19 for
the reference field. Its coefficients are nonzero, so it catches every single-symbol error.

## Block size

A wrong guess: in a loop over `mask_update` alone, blocks of 2^17 elements beat 2^15 (0.87 against 1.46 ms). Within whole
rounds the order reversed (2.4 to 2.8 against 1.4 to 1.6 ms), probably because the allocator returns the larger
temporaries to the kernel between calls. 2^16 was the best or near it in both runs of all three shapes (1.3 to 1.4 ms).

## Result

Milliseconds per call, with blocks of 2^16:

| Hospitals, holders, values | MACs | Pads to symbols | Convert and checksum | Code and mask | Holder's pads and response | Leader per upload | Leader's decoding |
|---|---|---|---|---|---|---|---|
| 40, 40, 150,000 | 0.4 | 1.3 | 0.6 | 1.4 | 0.8 | 0.15 | 1.5 |
| 400, 64, 150,000 | 0.5 | 1.7 | 0.7 | 1.9 | 7.4 | 0.28 | 2.3 |
| 40, 40, 1,500,000 | 0.8 | 6.6 | 4.9 | 12.4 | 7.1 | 1.7 | 11.5 |

The roofline of coding is its matrix product, 12 MFLOP, measured at 0.36 ms; the rest is conversions and the reduction.
A fused C kernel could save about 2 ms of the 4.5 ms per hospital, under 1% of a 0.5 s round, and would need a compiler at
install time. Not built.
