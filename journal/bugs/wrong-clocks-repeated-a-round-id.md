# A recovery with wrong clocks repeated a round ID

**Found** by the simulation, in which all clocks stood still.

**Symptom.** Two recoveries from the same backup, with no node that remembered the first, continued from the same round ID.

**Cause.** The jump was a function of the disks and the time. If the clocks were before the log's first entry, it did not depend on the time at all. It also grew by only 100 per second,
so a clock that was an hour behind led into a forgotten recovery's IDs after 360,000 rounds.

**Fix.** Round IDs jump by 2^22 per second, plus a random number below 2^22. If the time has no effect on the result, that number is below 2^44.
Terms and generations keep their rule. No field changes: round IDs have 63 bits in 0.5.0 too.

| Option | Outcome |
|---|---|
| Only a random jump | Half of all recoveries would be below a forgotten one, also with correct clocks. A hospital that has seen that one then stops the rounds |
| The former rate, plus a random number | A number small enough to keep the order is used up in hours |
| 2^31 per second | Exceeds 2^53 after 48 days, so metrics and the dashboard would round the IDs |
| The latest of the clocks instead of the median | One clock that is ahead would cost the order of every later recovery that forgets this one |

**What no rule can avoid.** Two recoveries with the same disks differ only in their clocks and their random numbers. To order any two that are *d* seconds apart, for 68 years and within 2^53,
each gets at most 2^22 *d* IDs on average. So if the second one's clock is *d* seconds behind the first one's reading, its IDs reach those of the first after about 2^22 *d* rounds:
at one round per second, that is 48 days for each second. With clocks before the log, *n* rounds overlap with a probability of about *n* / 2^44.

**Cost.** After a recovery, round IDs have up to 16 digits, and 4 more bytes in a message.

**Tests.** `tests/replication/test_recovery_ids.py` and `test_recovery_exceeds_a_forgotten_one_unless_all_clocks_have_stopped`.
