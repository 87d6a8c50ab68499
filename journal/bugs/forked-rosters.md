# An old copy of the authority undid a removal

**Found by** two independent tests by models, of the admitted weaknesses and of durability. A restored authority
directory signed versions 2 and 3 again while the coordinators were down. Its version 4 was then committed: a removed
hospital was back in saved rounds, and two sites drew the key of one ID. The same copy could not revoke an operator that
had been added since, because `add-operator` signed no roster.

**Cause.** Nodes and commands compared only version numbers, and only `authority/tls/issued/` knew an added key.

| Option | Verdict |
|---|---|
| The hash of the previous roster | Nodes skip versions, released rosters have none, and a node on the wrong branch could never return. |
| New signed fields in the roster | Earlier releases could not verify it, which ends the way back after any replaced key. |
| Order rosters by their content, with a separately signed record of keys | **Chosen.** Every change adds to a set that never shrinks, so a fork lacks something, and two branches have a merge. |

**Fix.**

- `find_conflict` compares removed and used IDs, revocations, recorded keys and former addresses. Every node applies it.
- `SignedRoster.key_record` lists the keys certified after provisioning. Key servers, aggregators and the leader accept
  only the recorded key for such a hospital, so a second certificate for its ID is useless.
- `member add` needs a majority of the coordinators to confirm the copy, or `--offline`.
- `remove`, `replace-key` and `publish` adopt the cluster's roster. After a fork they sign a merge, which keeps every
  removal and revocation. That takes a majority's rosters, because one coordinator could replay a refused branch.
- A renewed etcd certificate keeps its serial number, so that any copy revokes it. Two tests compared serial numbers to
  see a renewal, and now compare the whole certificates.

A model's test of this fix found two gaps, both for a key that the current copy had replaced. The old copy's offline
removal revoked only the former key, so the replacement looked like its successor and the operator stayed. The record now
lists removals by name, and a merge revokes the present key. And the old copy did not know the new etcd serial number,
which is now derived from the recorded key.

**Cost.** About 55 bytes of roster per added or replaced key, and a new log format. `add-operator` raises the roster
version. Keys that 0.3.0 or earlier has issued are not in the record: see [revocation by name](operator-unknown-to-an-old-copy.md).

**Tests.** `tests/operations/test_authority_copies.py`, `test_restored_authority_revokes_an_operator_that_was_added_since`,
`test_neither_a_fork_nor_another_certified_key_restores_access`.

## Every place that accepts a certificate or roster

The rule: a revocation holds at every node that can act on it, the node that decides checks the key, and rosters form one chain.

| Place | Accepts | Check | Before |
|---|---|---|---|
| Every TLS handshake and open session (`transport/sessions.py`) | A node's certificate | The process's revoked keys | Held |
| Aggregator, in a node or a coordinator | A hospital | ID and key, on connection and with each beacon | ID only, and from the log's roster |
| Leader (`datapath/dispatcher.py`) | A relayed session | ID and key, also after each roster change | ID only |
| Key server | A hospital's call | ID and key, per call | Any unrevoked key |
| Coordinator | An aggregator node or peer | Handshake, and the latest roster's aggregators | The log's roster |
| Coordinator | An operator's request | Revoked key or name, recorded key and access per request, after the hospitals' offers | No offers without a leader |
| Coordinator | A forced recovery | Also a connected hospital, or the authority's signature of the key | Nothing more |
| etcd | A coordinator's etcd certificate | Revocation list; a member older than a revocation is replaced | New incoming connections only |
| Hospital | A job's signature | Issuer, access and revoked key or name, again after each roster; expiry, for a new statement | No expiry |
| `padsum job update` | The current job's signature | Issuer and access; a revoked signer's job is signed again | Held |
| Hospital | A key server's or device's certificate | The role under the federation's authority, or the host name under the device's | Held |
| etcd's relay | No certificate; TLS runs inside it | A password of its coordinator's process | No relay |
| Operator's client | A server's certificate | Its bundle's revocations | Held; the bundle may be old |
| Coordinator (`rosters.py`) | A roster from an operator, hospital, peer or the log | `check_successor`; the log's prevails | Version only |
| Leader | A roster to commit | `check_successor` | Version only |
| Hospital, aggregator node, key server | A delivered roster | `check_successor` | Version only |
| A starting node (`read_latest_roster`) | The bundle's and the stored roster | Signature; the stored one wins a conflict | Version only |
| Log replay | A committed roster | Version only, so that a released log with a fork opens | Unchanged |
| `padsum join` | A bundle | Authority, own key and version; the start then checks for a conflict | Held |
| `certificate install` | A renewal | Issuer, name, own key and validity | Held |
| Authority | Its own issued certificates | Signature | None |
| Authority | The coordinators' rosters | Signature, then `find_conflict` | Version only |
| Authority | A certificate request | Signature, and not a revoked key | Held |
| Dashboard | No certificate | A shared token, which the operator must change after a removal | Unchanged |
