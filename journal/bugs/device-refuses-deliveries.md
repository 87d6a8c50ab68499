# A device with a status but no deliveries stopped all rounds

**Found** by an independent test of the key sources, by a model. One site's device answered `enc_keys` with 503 and `status` as
usual.

**Cause.** The link kept its rate, so the leader awaited key that never came. The same fault had been fixed for key servers only.

**Fix.** A link counts as failed while its last draw or its peer's last fetch has failed and its buffer holds no whole pad.
Refills go on, so the first delivery ends that.

**Faults without an error.** A later test by a model found three more. Status 429 was retried for a minute, and stopped all rounds for
about 45 s. Hung `dec_keys` calls gave gaps of 10 to 25 s, and an empty pool at one end only at least 27 s, since the other end kept
the link's rate. A link without a pad now also counts as failed once a refill has got no key, or an offer no receipt, for 5 s. An empty
pool is [drawn from](device-without-reported-stock.md), and its refusal is a failed draw. On real processes with a round every 2 s,
each 9 s of each fault then had at least four rounds.

**Cost.** A site whose device is merely that slow is left out of a round that the others can fill.

**Tests.** `test_link_with_a_status_but_no_deliveries_is_failed_until_it_delivers`,
`test_link_that_stops_delivering_without_an_error_is_failed`.
