# A restored device's short replay masked two updates

**Found** by an independent test of the fix for [device restores](device-restore-key-reuse.md), by a model. A mock device replayed
about 700 bytes per direction, with new IDs and cut at other offsets. One to three of 66 links passed the content test.

**Cause.** The history held the start of each key and a few samples chosen by content, and only the same places of a new delivery
were looked up. A shifted overlap of n bytes was missed with a probability of about exp(-n/256).

**Fix.** With devices, every offset of a delivery is looked up. Two Bloom filters, of which the older one is dropped once the
newer covers the history, keep that affordable. Samples by winnowing were rejected: their guarantee needs long deliveries on both
sides, and slow links give short ones.

**A second fix.** An overlap that held no whole start of a stored key still passed. A replay runs up to the end of the last delivery,
so the history now also holds the last 16 and the last 8 bytes of each. And it samples every 16 bytes, so that even a delivery of 32
bytes holds a whole sample. That would double the memory of a hospital at the full reference rate, so it stops while 4.2 million
fingerprints are younger than `lifetime_s`: above about 70 KB/s over all links.

**What no test can find** is an overlap of a few bytes: healthy deliveries overlap by n bytes with probability 256^-n. Discarding the
start of every delivery instead would take a whole key, which is all that some devices deliver per request.

**Cost.** 32 MiB more per hospital with devices. With a full history and 39 links of 10 KB/s, the tests took 0.2 of a core on a
loaded machine, against 0.45 without the filters. At that rate a false alarm, which quarantines a link for a minute, is expected
about every 50 days.

**Test.** `test_short_replay_of_a_device_is_found_at_any_shift`, `test_replay_of_less_than_one_stored_key_is_found`,
`test_shortest_delivery_is_found_anywhere_in_earlier_ones`,
`test_shifted_replay_is_found_in_every_segment_that_the_history_keeps`.
