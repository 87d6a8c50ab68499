# The hash in a key reply ignored the cluster version

**Found by** an [independent check](../decisions/check-of-key-replies-and-staging.md), by a model.

**How it showed.** [That fix](reply-to-another-runs-request.md) wrote a new field before the commit. A client also accepted a reply without it for good, so a key server of 0.5.0 still allowed the reuse, and no test showed that.

**Cause.** A gate alone would have left the reuse open until the commit.

**Fix.** From cluster version 2 on, a request has a nonce, and its reply must have the hash. Before, neither field is written, and each draw and fetch opens its own connection, whose keys no earlier snapshot has.
That protects with a key server of any release, and makes the ping after each call unnecessary.

**Cost.** Until the commit, one TLS handshake and WebSocket upgrade per draw and fetch.

**Tests.** `test_key_arrives_only_on_new_connections_until_the_cluster_version_is_committed` and `test_reply_without_a_digest_gives_no_pad_once_the_cluster_version_is_committed`.
