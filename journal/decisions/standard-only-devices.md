# Devices without padsum's extensions

## Problem

ETSI GS QKD 014 has no key age, rate or voiding. Its example limits are 1,024-bit keys and 128 keys per request, some
devices keep a pool per direction, and some servers deliver a key more than once.

## Decisions

**Age.** A configured bound replaces the reported lifetime. The peer does not know when the sender drew a key, so the
bound must hold for `dec_keys` too. The simulator keeps it by serving key up to 480 s old and holding copies for 120 s.

**Seen IDs.** At the reference rate a hospital receives up to 2.7 million IDs per key lifetime.

| Option | Verdict |
|---|---|
| A Python set | About 200 MB, above a hospital's whole budget |
| A Bloom filter | Smaller, but a pad has about 70 IDs, and one false positive refuses it |
| SQLite | A second way to write to the data directory, and a random page write per ID |
| **Sorted 64-bit fingerprints in segments of 32,768** | Built. 32 MiB at most, and a write replaces one file of at most 256 KiB |

A full record forgets only segments older than the key lifetime. If there is none, it refuses key.

**Repeats after a disk loss.** At first the docs only told operators to keep such a hospital stopped for one key
lifetime. Reuse needs three things together: the device delivers a key again, the hospital's record lacks its ID, and
less than the key's lifetime has passed. The two calls differ:

- A repeated `enc_keys` leaks. The sender masks a second update with the key before the peer's record can refuse it.
- A repeated `dec_keys` alone breaks P2 only on the link to a dishonest peer, which knows that key anyway. An honest
  sender names only keys that it has just drawn, in a manifest that is bound to the holder's boot nonce. But it shows that
  the device keeps delivered key, so it counts as a repeat too.

| Option | Verdict |
|---|---|
| Wait one lifetime if the record is missing | Misses an old disk, and delays every first start |
| Wait one lifetime after every start | Covers every device, but costs 15 minutes per restart on devices that conform to the standard |
| The same, with a setting that declares a device safe | Existing configurations would start to wait, and the setting is a claim that nothing checks |
| Ask the leader whether the disk is current | Coordinators may lie |
| Have the peer approve the key IDs before masking | One more round trip in every round, and it fails if both ends lose their disks |
| Store the result of one test | An old disk would restore the result for a device that has since been replaced |
| **Test the device after every start; wait one lifetime only if it repeats** | Built. A conforming device costs three requests and two keys per start |

The two keys are subtracted from the reported stock until the test has run; otherwise the first round from empty pools
could find one link short. A repeat that the record finds within the first lifetime also starts the wait.

What remains: no test can find a device that repeats only after its own state is rolled back. That leads to reuse only if
the hospital's record is lost within the same key lifetime. Only the unconditional wait covers it. The tests ran against
a mock device and the standard-only key server, not against the independent server below.

**Stock of a pool per direction.** The status call shows only the caller's direction. Reporting twice that would be
right for `striped`, but wrong for a device with one shared pool. The client reports what it sees. That costs a standing
reserve of one pad per direction.

**Rate.** The growth of the stock plus the hospital's own draws. Two flaws showed in the trial below, which printed a
rate of 124 KB/s: the first estimate used a window of milliseconds, and on reading that code, a status reply that
overlaps a draw could count the drawn key twice. The first window is now 1 s, and such replies are ignored.

## Cost

A shared 32-core AMD EPYC virtual machine at load average 65 to 85, so times are upper bounds.
`padsum bench scenarios/reference.toml --set key.standard_only=true`, alternating with the default, from empty pools:

| | Standard-only, 45 s | Batch, 45 s | Standard-only, 60 s | Batch, 60 s |
|---|---|---|---|---|
| Updates per hour | 41,840 | 77,601 | 58,200 | 78,000 |
| Key bytes per update | 345,374 | 339,345 | 356,151 | 343,113 |
| CPU-s per round, hospitals | 9.0 | 2.3 | 6.3 | 1.9 |
| CPU-s per round, key servers | 3.9 | 0.4 | 2.6 | 0.3 |
| Peak MB: hospital, coordinator | 95, 277 | 89, 222 | 97, 285 | 92, 222 |
| Abandoned rounds, violations | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

The mode costs CPU and latency, and only 2 to 4% more key. A round took 0.93 s from Open to Save instead of 0.34 s (60 s
runs). At one round every three minutes none of this matters.

A training job on the pneumonia X-rays (`padsum demo --hospitals 40 --rounds 30 --set key.standard_only=true`, full
pools) saved 30 rounds in 38 s with none abandoned, and reached a test AUC of 0.932. It wrote 170 KB of audit log per
round at a hospital and about 1 MB at a key server.

## An independent server

The client ran against two instances of CreepPork/next-door-key-simulator (commit 800efac) on loopback, with a separate
certificate authority, other SAE IDs, 1,024-bit keys and 128 keys per request.

| Trial | Result |
|---|---|
| A pad of 8,000 bytes (63 keys), in each direction | Equal at both ends; about 0.1 s per call |
| A second fetch | Refused by the server |
| A pad of 40,001 bytes (three requests) | **No pad at the peer.** Each `enc_keys` call makes that server drop the link's earlier unfetched keys |
| Stock | **Always 0 before a draw.** Its `stored_key_count` counts the keys that await a fetch, not the pool |

The client failed safely in both cases. But the scheduler would never start a round on that server, so no training job
was run on it. Both behaviours are on the list of points to check with a vendor in `docs/key-delivery.md`. No real QKD
device has been tested.
