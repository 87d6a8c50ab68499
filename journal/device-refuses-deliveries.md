# A device with a status but no deliveries stopped all rounds

**Found** by an independent test of the key sources, by a model. One site's device answered `enc_keys` with 503 and `status` as
usual.

**Cause.** The link kept its rate, so the leader awaited key that never came. The same fault had been fixed for key servers only.

**Fix.** A link counts as failed while its last draw or its peer's last fetch has failed and its buffer holds no whole pad.
Refills go on, so the first delivery ends that.

**Test.** `test_link_with_a_status_but_no_deliveries_is_failed_until_it_delivers`.
