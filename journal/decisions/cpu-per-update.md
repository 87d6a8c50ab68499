# CPU per update, and a hospital's start

**Problem.** The target for `unlimited_key` is 40% less CPU per update than `8813761`. Overlap and the narrow field left it
unchanged at about 59 ms ([aggregators.md](aggregators.md)). `crashes` was 2% below its target, mostly for the imports of
restarted hospitals. **The CPU target is not met:** the changes below add up to about 1 ms per update.

All figures are from a shared 32-core AMD EPYC virtual machine under a load of 10 to 90, with Python 3.11 and OpenSSL 3.0.

## Profile

Hospitals used 76% of the CPU, coordinators 15%, key servers 6% and etcd 2%. By library (perf), a hospital spends 36% in the
interpreter, 21% in NumPy and BLAS, 13% in the kernel, 9% in libsodium and 8% in OpenSSL. By function, from a `SIGPROF`
sampler in all 40 hospitals, which sees only the main thread:

| Work | Share | Per round |
|---|---|---|
| Masking, with checksums and syndromes computed twice | 11% | |
| Signature checks | 10% | 53 |
| Pads to symbols | 9% | 2 calls of about 257 sequential steps |
| Durable version file, and the record of sent data | 9% | 2 replacements, 3 appends |
| Verifying and applying the aggregate | 7% | |
| TLS handshakes after dropouts | 5% | also 27% of the coordinators' CPU |
| Other TLS | 5% | |
| Health tests | 4% | 4 calls |
| Noise and rounding | 2% | |

The rest is spread over 13 key server calls, 13 messages and about 12,000 function calls per round. Nearly every row is a
check, a durability step or the masking itself, so no local change comes near 40%.

## What each change gained alone

Old and new code ran alternately. The first four rows are medians of 100 calls in one process, each after a 12 MB cache
flush. The others are medians of 10 processes.

| Change | Before | After | CPU time of |
|---|---|---|---|
| Zero-dimensional operands and no temporaries in the pad loop | 2.67 ms | 2.42 ms | 39 pads; twice per hospital and round |
| Fewer NumPy wrappers in the health tests | 0.44 ms | 0.39 ms | 10 pads; four times |
| Recipient IDs without the partition of the points | 0.31 ms | 0.06 ms | 40 manifests; once |
| Berlekamp-Massey stops when all remaining discrepancies are zero | 5.2 ms | 4.3 ms | the leader's wrap correction |
| No garbage collection during a daemon's imports | 652 ms | 605 ms | a hospital's imports |
| No system CA file for aiohttp's two unused default contexts | 652 ms | 568 ms | the same |
| Both | 652 ms | 555 ms | the same |
| Import only the invoked command | 716 ms | 662 ms | the imports of `padsum hospital`, with all commands and with none |

The operator's certificate is now parsed once per job instead of once per round: 0.4% of the profile, not timed alone.

Without cached bytecode the imports take 927 ms instead of 652. `make install` and a wheel's installation compile it; a
plain checkout under `PYTHONDONTWRITEBYTECODE=1` does not, and so understates `crashes`.

## Against the release

`unlimited_key` for 15 s on 32 idle cores, alternately, with no violation in any run. These include all other changes.

| | `8813761` | `8390348` |
|---|---|---|
| CPU ms per update | 59.8; 59.9; 57.0 | 65.8; 60.8; 63.4 |
| Of the second run: hospitals, coordinators, key servers | 45.1, 7.5, 5.9 | 45.9, 10.4, 3.6 |
| Rounds/h | 15,120; 15,360; 17,040 | 23,760; 27,361; 26,401 |
| Participants | 35.3; 35.2; 35.0 | 33.0; 32.6; 32.6 |

CPU per update rose by 6% in the median. Rounds/h rose 1.72 times in the median and 1.57 times in the worst run, where the
target is 1.69 times (28,000 against 16,600). In that worst run the virtual CPUs waited 8.7 s for the host, and at most 3.4 s
in the others. The effect of the faster start on `crashes` was not measured.

## Wrong guesses, and what was not built

- **py-spy on a loaded machine** put 29% of the samples in the event loop and 11% in durable writes. It counts a thread that
  waits for a core or for the disk. The CPU-time sampler gave 1% and 6%.
- **Timing old and new code in separate processes** showed a gain of 45% for the pad loop, and of 30% for unchanged code.
- **Garbage collection during rounds** is 0.1 to 0.3% of a hospital's CPU.
- **Transposed BLAS calls** gained nothing for the syndromes, and about 15 µs for a checksum.
- **Session resumption** would remove most handshakes' cost, but also their certificate verification.
- **Not built:** one health test over the replies of all key servers (an estimated 0.5 ms, but it would start only after the
  slowest reply), a persistent training thread (0.3 ms), and a version file without a new inode per write (3% of a hospital).
