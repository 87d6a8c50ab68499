# Removing too many hubs stopped all rounds

**Found** by an independent test of the operator's tools, by a model. After two of three hubs were removed, the status reported a key
shortage permanently.

**Cause.** The hubs were the hospitals with an ID below `key.hub_count`. IDs are never reused, so an added hospital was no hub.

**Fix.** Once at most `collusion_threshold` of those remain, the roster's first `key.hub_count` members are the hubs. Each node derives
that from the signed roster, without a restart. The policy and a hospital's checks are unchanged. The same run on real processes now continues.

| Option | Why not |
|---|---|
| Refuse the removal | A compromised hub must be removable. |
| Name the hubs in the roster | On the way back, 0.3.0 could not verify it. |
| Replace a hub at each removal | Where rounds still run, a site would get a hub's traffic, and links that its peers with key devices lack. |

These were reasoned, not built.

**Cost.** The operator cannot choose the new hubs. A key server has no policy, so it generates their links' key from the first hub's removal.

**What remained.** A site with a key device gains no link. No command can create a physical one, and a key server's would lower its protection.
With the `graph` scheme, rounds stop before the threshold is reached, and a hospital's bundle does not name the scheme or its degree.
`member remove` reports both cases. A hub that stays a member gets a new key with `member replace-key`.

**Tests.** `tests/cluster/test_removed_hubs.py`, and `tests/operations/test_hubs.py`. [The roster now lists the hubs](../decisions/hubs-in-the-roster.md).
