# Repeated key offers filled a slow line

**Found** by an independent test of key delivery, by a model. With keys of 256 bits and one site on 256 kbit/s, that line stayed 98% to 100% used,
the site was in no training round, and the others' rounds came late.

**Cause.** An offer of up to 1,024 key IDs was sent again after 1.5 s, 3 s and then every 5 s, whether or not its last copy had left. A large message from
the leader also looked like 2 s of silence, after which both ends repeated all offers.

**Fix.** Each message has a sequence number, returns the peer's last one, and names the offers whose keys are being fetched. The timer now sends a question of
about 100 bytes. An offer is repeated only when the answer shows that it, or its receipt, was lost. Longer timers were rejected, since they only move the
rate at which a line collapses.

**Cost.** A lost offer is repeated one round trip later. The messages between key clients have four more fields.

**Tests.** `test_offer_on_a_slow_line_is_not_repeated_while_no_message_is_lost`, `test_offer_is_not_repeated_while_the_peer_fetches_its_keys`.
