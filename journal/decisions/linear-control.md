# Linear control traffic

**Problem.** With 1,000 hospitals and 2,000 parameters, the leader's machine still sent 115 MB per round. Every hospital got the
whole plan, with 1,000 boot nonces and everybody's skips, and each of the 64 holders got every manifest whole, with 64 key IDs
and tags, because the sender's one signature covered all of it. The log stored the nonces and skips too. A hospital also
verified 53 signatures per round at 40 hospitals, and a holder one per contributor at any size.

## What was built

| Message | Before | Now |
|---|---|---|
| `Open` | All nonces and skips, and the contributors as a list | A Merkle root and a bitmap; the recipient's own proof and skips |
| `Manifests` | Whole signed manifests | Per sender: ID, skips, one key ID, one tag, one MAC; 55 bytes |
| `Acknowledge`, `Close`, `Publish`, log entries | Lists of IDs | Bitmaps |
| `Unmask` | Signatures, the same for all | The MACs addressed to the recipient |

`python -m benchmarks.control_scale`, with 64 holders, 3% dead links and every hospital listed. Each broadcast counts once per
recipient, although it leaves the leader's machine only once per aggregator.

| Hospitals | MB per round | `Manifests` | `Open` | `Publish` without its sum | Log bytes per round |
|---|---|---|---|---|---|
| 100 | 0.54 | 0.31 | 0.07 | 0.05 | 1,247 |
| 1,000 | 5.2 | 3.6 | 0.96 | 0.58 | 1,589 |
| 3,000 | 17.1 | 10.7 | 3.8 | 2.5 | 2,340 |

A bitmap sent to every hospital is still quadratic, at one bit per pair: 0.13 MB at 1,000 hospitals and 1.1 MB at 3,000, in `Open`
and again in `Publish`. Sending the plan as a broadcast after a personal proof would take the first off the leader's link, for a second
message at each hospital. It was not built. The `graph` scheme lists its edges in the plan, and stays quadratic.

## The MAC keys

| Option | For | Against |
|---|---|---|
| Keys from the pads | Information-theoretic | Key offers are unsigned, so a leader can offer a colluder's key as an honest hospital's. A skipped link has none. |
| A new roster field with an X25519 key | One key per purpose | Every site must enrol again and the authority sign again before the first round of the new release. |
| An X25519 key signed by the roster key | The same, without enrolment | The leader must collect and relay the keys: another message, cache and failure, and 100 bytes per pair of sender and holder. |
| **X25519 on the roster's Ed25519 key** (chosen) | No new data. Old rosters work, and sites upgrade in any order. | One key both signs and agrees. |

The last objection is small. Since this change no hospital signs a round message with that key, libsodium provides the conversion
and refuses low-order points, and the shared secret is only used through a hash that includes both public keys. The proof states the
assumption. Static keys have no forward secrecy, which authentication does not need. An agreement takes about 0.15 ms and is kept
for the life of the process, so a hub pays about 0.5 s once for 3,000 peers.

## What the proof needed

Authenticity, never transferability. An honest holder must know an honest sender's true skips and key ID; what a colluder tells
different holders only changes pads that the adversary knows. Two quorums of confirmations share an honest holder whether or not
both responders saw the same bytes, so lists use MACs too.

- **The depth of the tree** must be fixed by the plan, and not only the index by the ID. Hospital 5 is at path 101 in a tree of depth 3 and
  at 0101 in one of depth 4, and one root can have a leaf at both. Two running copies would then accept one plan.
- **Skips need no commitment.** The plan's were only advice: a manifest always had the real ones.
- **The leader can no longer verify anything.** One holder with wrong MACs among the first quorum would have cost every round. A
  holder now answers `Reject`, and gets the later confirmations. Likewise one wrong part no longer refuses a whole batch of manifests: it is
  reported like a wrong tag. Signing each confirmation besides would have told the leader nothing about its MACs.

## Old entries

Entries are hashed and signed as typed values, so an old one must encode exactly as it did. Fields that held lists now hold a list or a
bitmap, and `boot_nonces` holds a mapping or a root. The first bitmap type defined `==` but inherited an identity `!=`. Every
test in one process passed, because both entries shared one object, and no cluster saved a round.

## CPU at scale

The same benchmark, on one core of an 8-core AMD EPYC virtual machine beside three other runs, in ms per round:

| Hospitals, values | Leader | Of that, uploads, which aggregators take over | Holder | Contributor |
|---|---|---|---|---|
| 1,000, 150,000 | 685 | 520 | 68 | 12 |
| 3,000, 2,000 | 1,283 | 802 | 80 | 7 |
| 3,000, 150,000 (holder profiled) | 2,496 | 1,921 | 210 | 17 |

Acknowledgements are integers used as bitmaps, and manifests are transposed as arrays, so the leader has no Python step per pair of sender
and holder. Checking an upload's tags used to build the sender's encoder, which depends on its skips: 0.54 s of 2.0 s in a profile of two rounds
at 1,000 hospitals. The shares of zero stripes lie on a polynomial of T + S terms, and that check needs one matrix for all senders.
