# `init` and `doctor` passed federations that could never save a round

**Found by** an independent test of the monitoring, by a model. Each of these passed both commands.

| Setting | Now |
|---|---|
| `key.hub_count` not above the collusion threshold | `init` refuses, and `doctor` fails at a site outside the hubs |
| The `graph` scheme with too few hubs for its degree | `init` refuses |
| A device whose key does not outlive `rounds.timeout_s` | `init` and `member add` refuse |
| A key server's link whose key expires before it holds one pad | `doctor` counts it as without key |
| `etcd_client_address` outside loopback, which exposes etcd | `init` refuses |
| `~` in a site's path, which became the authority's home or a traceback | It stays in the bundle, and the site expands it |

**Cause.** `init` checked only the key servers' lifetime, and `doctor` counted any link with a rate.

The new checks run at provisioning, not when a federation file is read, so that an existing authority directory still
opens. A hospital's bundle does not hold `rounds.timeout_s`, so its `doctor` still assumes the default.

**Tests.** `tests/operations/test_new_federations.py`, `test_key_server_links_that_can_never_supply_a_round_fail`.
