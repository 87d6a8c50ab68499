# Rotating and replacing the authority

In 0.4.0 the authority was three unencrypted keys, fixed for 20 years. A new authority meant a new federation: `join` refused the bundle, `restore` refused the backup,
and a new bundle reset a site's lifetime epsilon from 1.54 to 0. Each renewal was a file transfer to every site.

The hard part is TLS, not the roster. A node that was down trusts only the old root and has only an old certificate, and it must still connect in order to learn of the rotation.
Yet from the rotation on, the old key must certify nothing.

| Question | Option | Verdict |
|---|---|---|
| How an outdated node verifies a new certificate | Two phases: distribute the root, and switch once all have it | A node that is down blocks the switch, and an old disk undoes the first phase |
| | A cross certificate for a new name | Existing roots have path length 0 |
| | A *link*: the old key certifies the new key under the **same name** | Chosen. Self-issued certificates do not count towards a path length (RFC 5280). OpenSSL 3.0.19 and 3.6.5 verify through three links |
| How a current node verifies an old certificate | Trust the old root for a grace period | A stolen key works until its end, and a node that returns later is locked out |
| | Trust it only for the keys in `inherited_keys` | Chosen. The check uses OpenSSL's verified chain, so a peer under a rotation that this node lacks passes too |
| etcd | Links | Go counts self-issued certificates ("too many intermediates for path length constraint"), and etcd cannot pin keys |
| | Trust only the current root, and replace every member | Chosen. A coordinator's revocation already does that. Coordinators learn the roster over their own connections, which need no etcd |
| How certificates travel | A store at the coordinators, with requests from four kinds of daemon | More code, and it needs its own catch-up and backup |
| | In the roster | Chosen. Gossip, the log and backups exist already |
| | In every roster from `init` on, so that a lost authority needs no files from the sites | Each bundle holds the roster, so `init` would write about 4 GB for 3,000 hospitals (computed) |
| What orders rosters | The version alone | A thief signs version 2^63, and the log then accepts no successor |
| | A pair of authority and version | Every message and comparison has one integer |
| | A range of versions per authority | Chosen. Nothing else changes, at the price of numbers such as 100001 |
| What identifies the federation | A new ID | Backups and ledgers of earlier releases name the key |
| | The first authority's key | Chosen. Every later roster lists it |
| Certificates after a loss | Those that the coordinators have seen in handshakes | A thief can connect under any name, and would get its key inherited |
| | Files from the sites | Chosen. `adopt` also warns a site whose key the roster does not certify |
| Passphrase | PKCS #8 encryption | `cryptography` offers no memory-hard derivation for it |
| | Argon2id and a secret box from PyNaCl | Chosen, with no new dependency |

## Two rules for conflicts

A rotation must contain every change of the roster that a node holds, like any successor. Otherwise an old copy of the directory could undo a revocation by rotating.
A replacement must be able to undo what a thief has signed, so no node checks it. Instead `replace` and `adopt` list what would be undone, and ask.

The first draft let any roster with more replacements supersede. But a thief of the first key could list that key a second time, as a "replacement" that every node
already trusts. `check_successor` now refuses a replacement while the held roster still verifies under the node's key.

The order of a daemon's writes changed too. With the roster last, a crash after etcd's new root and before its new certificate left a bundle that failed its own check at the start.
With the roster first, each start completes the installation.

## Figures

On a shared 32-core machine, one run each:

| Hospitals | Roster before | After a rotation | Its certificates, plain and compressed | `rotate_authority` |
|---|---|---|---|---|
| 40 | 4.1 KB | 20 KB | 23 KB, 10 KB | 0.4 s |
| 1,000 | 78 KB | 352 KB | 456 KB, 192 KB | 3.6 s |

352 bytes per hospital fit the 640 that a hospital may send. Uncompressed, 615 would leave no room for a key record. A key server's limit for a roster rose from 1 to 4 MiB.

Three rotations of a running cluster with 13 hospitals and a round every 0.5 s abandoned no round. The commands took 3.4, 2.1 and 6.5 s, and the longest gap between saved rounds was 2.1 s.
