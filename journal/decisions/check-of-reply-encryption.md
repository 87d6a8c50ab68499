# Check of the encrypted replies, the lower bounds of rates, and the buffers of groups

By a model that wrote none of these changes: ef97a6ef, 5bb0124c, b89d0f81, 29addee5, 7aa117a5, bc813522 and 804fb3ce. [Its own fix](../bugs/unencrypted-replies-blamed-the-links.md) has had no second check.
No daemon was resumed from a snapshot outside the existing tests, and no TLS record was forged.

## The construction

| Question | Verdict |
|---|---|
| Does a repeated TLS nonce reveal key on a socket? | No, by reading. The salt comes from the kernel after the plaintext, so no AES-GCM key covers two texts. Pads, secrets and nonces come from the kernel too |
| Can a reply be changed or replayed? | A draw or fetch cannot: it has a tag and its request's digest. A stock reply can be replayed, which the manual now says |
| A downgrade | None after the commit. Before it, the server's health decides and has only TLS. Either state keeps a resumed hospital from taking another run's reply |
| A resumed server of 0.5.0 leaks only from a snapshot during a call | **False.** Two runs of its TLS context, each with process ID 1, answered a later ClientHello with equal bytes. The manual is corrected |
| Each handshake is reseeded | Only when its connection is accepted. Two upgraded runs with such a connection answered with equal bytes. It counts as an old connection, and the manual is corrected |
| With both ends resumed, only a standard call or the secret can be forged | **Too narrow.** After the commit, the server also answers a `draw` by POST without encryption. Refusing that would leave the standard calls. The manual and the README are corrected |

A nonce before the commit departs from the rule on the cluster version, and is safe: no request is stored or forwarded, 0.5.0 ignores the field and the header, and the hospital rejects such a reply.
CONTRIBUTING.md now has that exception. The [handshakes at a server of 0.5.0](../bugs/handshakes-before-the-commit-lost-rounds.md) are now a known issue, with
`test_draws_at_a_key_server_of_0_5_0_need_no_handshake_each`. No further fix was built: a kept connection would let a resumed hospital take its first run's pads.

## Runs on real processes

12 or 14 hospitals on four cores, with up to four federations at once; one run each unless stated.

| Run | Result |
|---|---|
| An upgrade from 0.5.0 during a job: half of the hospitals, the key server, the rest; the server back and forth; the commit; a pause of the server | Rounds went on within 8 s of each step. 3 of over 250 were abandoned, and `padsum verify` found no violation |
| The history checker, with an upgrade under 18 faults (seed 9205, 18 hospitals) | P1 to P7 held in 791 rounds. It reported a stall before the commit: a change to three coordinators rightly awaited coordinator 1, which the checker had stopped and did not restart. Not rerun |
| A key server of 0.5.0 after the commit | No round, rightly. [The status was wrong](../bugs/unencrypted-replies-blamed-the-links.md) |
| Keys of 1 byte, 4 MiB and 320 MiB, and the stock of 4,096 links, on an encrypted socket | Both ends had equal key, and one byte more was refused. The server's peak was 1.8 GB |
| A job that can never fit, on full pools | **Accepted and stalled**, with the note that its fit is unknown, after one centering round. The status named the expiry and its remedy, an equal job was then refused, and a small one saved 124 rounds. In a second run, a lower `coordinate_fraction` let rounds be saved |
| Sparse and cohort `graph` jobs behind a scarce trunk, with a killed hospital, a paused one (sparse only), a killed leader, and a second job | Four rounds within 42 s (sparse) or 131 s (cohort) of each step; none abandoned |
| A trunk link of the fixed sparse graph has no key, or answers with errors | Other links replaced it: five rounds in 43 s and in 10 s |
| Two unpaced jobs beside a paced one on hubs with a site limit, twice for 480 s | 24 and 28 rounds, where the key allows about 32. The paced job was always on time, and the unpaced ones had equal counts, with gaps of up to 126 s |

The accepted job is an [open bug](../bugs/lower-bounds-of-rates-refused-jobs.md), and the cost of refusing no job that fits. Idle devices usually have full pools, so it is no rare case. Measuring such a pool by a larger test draw would allow a refusal, and was not tried.

The key rate explains gaps of about 45 s in the last run, and [expiring buffers](../bugs/early-replacement-starved-a-link.md) the rest. That breaks no promise: the order and the shares hold, and each job saved within 180 s. No bound on the gaps is proved.

## Changed tests

| Test | Verdict |
|---|---|
| `test_replayed_request_reveals_no_key_that_the_first_run_has_delivered` | Stricter: it tries every offset. It fails if the hospital sends no secret |
| `test_key_arrives_only_on_new_connections_until_the_cluster_version_is_committed` | As strict for its rule: it fails if a call takes a pooled connection. It does not notice if the connection stays open afterwards |
| The decoder of `tests/traffic` | Stricter, by reading: an unencrypted frame raises |
| `test_first_rate_estimates_of_a_few_links_refuse_no_job` | Stricter than the expected failure that it replaces. It fails without the wait |
| `test_unencrypted_reply_gives_no_pad`, which awaited the probe | **That hid a bug.** The wait is removed |
| `test_graph_round_needs_a_groups_buffers_in_only_one_direction` | Unchanged but for a moved helper |
