# A lying leader could withhold a revocation

**Found by** a model that read the journal for admitted weaknesses. Hospitals got rosters only from the leader, which could
keep them training a revoked operator's jobs, and masking with a removed hospital.

**Fix.** The operator sends each roster to every coordinator and key server, so a hospital now takes one from any of them.

- A beacon names the aggregator's own roster version. If that stays ahead for 10 s, the hospital asks for it.
- Every 30 s, a hospital fetches the roster of a key server whose replies name a later version.

The hospital then checks the job's signature again, offers the roster to the leader, and refuses plans with the old one.
Fetching at once was rejected: every ordinary change would send the roster to each hospital from every server.

**What remains.** With key devices instead of key servers, every server that a hospital reaches may lie. Hospitals only
dial out, so such a hospital then receives exactly the bytes of a federation without the revocation, and no rule can
tell the two apart. Only a roster that expires could, and that needs the authority's keys online and stops training
whenever they are not. What is left is bounded by the site's own limits and by the signer's
[certificate](expired-operator-signature.md).

**Test.** `tests/cluster/test_withheld_roster.py`, whose case without an honest server is an expected failure.

The site's administrator can still bypass every server: a daemon starts with the newer of its stored roster and its bundle's.
