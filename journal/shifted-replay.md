# A restored device's short replay masked two updates

**Found** by an independent test of the fix for [device restores](device-restore-key-reuse.md), by a model. A mock device replayed
about 700 bytes per direction, with new IDs and cut at other offsets. One to three of 66 links passed the content test.

**Cause.** The history held the start of each key and a few samples chosen by content, and only the same places of a new delivery
were looked up. A shifted overlap of n bytes was missed with a probability of about exp(-n/256).

**Fix.** With devices, every offset of a delivery is looked up. Two Bloom filters, of which the older one is dropped once the
newer covers the history, keep that affordable. Samples by winnowing were rejected: their guarantee needs long deliveries on both
sides, and slow links give short ones.

**Still open.** An overlap that holds no whole start of a stored key passes. Storing every offset would take 32 times the memory.

**Cost.** 32 MiB more per hospital with devices. With a full history and 39 links of 10 KB/s, the tests took 0.2 of a core on a
loaded machine, against 0.45 without the filters. At that rate a false alarm, which quarantines a link for a minute, is expected
about every 50 days.

**Test.** `test_short_replay_of_a_device_is_found_at_any_shift`,
`test_shifted_replay_is_found_in_every_segment_that_the_history_keeps`.
