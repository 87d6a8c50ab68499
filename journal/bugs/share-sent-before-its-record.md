# Shares left before their records were on disk

An independent test of durability, by a model, traced a paused site: it sent 36 shares without one fdatasync of `sent.jsonl`, and
`site sent` listed none after a simulated power loss. Only an update waited for its record, to keep a sync out of the unmasking.

Shares now take the same path as updates, through `MaskedSender`. Each round's unmasking waits for one more fdatasync at the
holders. Test: `test_record_is_synced_before_its_message_leaves`.
