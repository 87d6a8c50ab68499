# Key with a stuck bit masked updates

**Found** by an independent test of the key sources, by a model. A device with a store of ten 256-bit keys cleared the top bit of every
byte. Four rounds were saved with that key, and the status was healthy.

**Cause.** Each delivery was tested alone. Below 568 bytes a constant bit is too likely by chance, so that test was skipped.

**Fix.** The sender tests each pad's keys again as a whole, before it masks with them, and a pad takes at least 568 bytes from the buffer.
Counters across deliveries were rejected: the first deliveries would be usable before the verdict, and the counters would keep bits of
destroyed pads. Holding short deliveries back would have added a state to the refill.

A first version put the minimum into every `BufferedLink`, whose own tests use pads of 68 bytes. It is now the source's parameter.

**Cost.** A pad below 536 bytes takes more key, and each pad from a buffer one more pass. Pads below 568 bytes from a key server's batch
calls still get no test for a stuck bit: a larger draw would exceed what the leader has reserved, and that key comes from the operating system.

**Test.** `test_stuck_bit_in_short_deliveries_gives_no_pad`, with a short and a long pad.
