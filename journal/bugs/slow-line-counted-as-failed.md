# A slow line counted as failed while its bytes arrived

**Found** by independent tests of key delivery and of earlier leads, by models. At default settings a site on 1 Mbit/s was in no training round, and the status
blamed the fibres. With 11 hospitals, one uplink of 56 kbit/s lost every round.

**Causes.** A key request's timeout assumed 2 MB/s plus the recent peak latency, which had decayed by the next paced round. And silence was measured in
decrypted bytes, of which a line of 56 kbit/s delivers none for 2.3 s per TLS record.

**Fix.** Both read the kernel's count of received bytes for their own connection. A key request waits on while that count rises. A draw does so for a quarter of
its round's timeout at most: a key server that is slow for all sites must still lose its links, or it would lose every round. Smaller TLS records were
rejected, because they cost CPU on every line and a device's records cannot be chosen.

**Cost.** One system call per connection and tick. A reply that stops in mid-transfer is noticed up to one timeout later.

**Tests.** `test_slow_draw_is_awaited_for_a_part_of_its_round`, `test_reply_whose_bytes_keep_arriving_does_not_time_out`,
`test_bytes_of_an_incomplete_tls_record_count_as_received`.
