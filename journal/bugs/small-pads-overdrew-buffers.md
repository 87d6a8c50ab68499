# With key devices, overlapping rounds were planned with key that was gone

**Found** by seed 148 of the [recovery property](../decisions/recovery-property.md#fresh-seeds-for-040), where rounds resumed at 68% of their rate. That was
first blamed on the leader's hung disk. But three rounds were abandoned, one of them before any change of leader.

**Cause.** A hospital reports its buffers less the overhead of pads of the announced size. The leader debited only a round's own pad size. A pad of
18 bytes takes 640, as one of the announced 50 does, so after one round the leader saw key for another. Hospitals then declined it.

**Fix.** On a buffered link, a smaller pad is debited with a bound on its overhead, up to the announced size.

**Cost.** Until the next stock report, such a link seems to hold up to 1 KB and a 64th of a pad less.

**Tests.** `test_small_pad_is_debited_with_its_overhead_on_a_split_link`, and seed 148, which now abandons no round. Its faults differ, because
they depend on the trace. A change of leader still costs the buffered key.
