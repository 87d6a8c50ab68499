# A hospital that spoiled 5% of its rounds was not found

**Found** by a model that read this journal, which admitted it.

**Cause.** The [search](../decisions/suspect-search.md) assumed that 1% of all sums fail without a culprit, and that hospitals turn faulty so often that they explain another 1%. A fault in 4% of the rounds was then
weak evidence against anyone. Exclusions also paused once a failure was less likely than 3%, which is most of the time between two such faults.

**Fix.** Those two assumptions are 10 and 40 times lower, and a fault rate of 1.5% is a further hypothesis. From the sixth failure on, exclusions in training rounds pause only below 0.7%.
The bound on false suspensions depends on none of these numbers.

| Of 40 hospitals: faulty, fault rate | Found, before | Median rounds | Lost rounds | Found now | Median rounds | Lost rounds |
|---|---|---|---|---|---|---|
| 1, 5% | 6 of 10 in 4,000 rounds | 2,974 | 90 | 20 of 20 | 1,424 | 27 |
| The same, with lists of at least 28 | 3 of 10 | | 123 | 30 of 30 | 1,572 | 33 |
| 3, 5% | 3 of 4 in 8,000 rounds | 5,491 | 278 | 10 of 10 | 3,079 | 103 |
| 1, 2% | 0 of 4 in 8,000 rounds | | 133 | 4 of 4 | 3,046 | 28 |
| 2, 30% | 20 of 20 | 372 | 45 | 20 of 20 | 323 | 37 |
| 1, 100% | 20 of 20 | 43 | 2.2 | 20 of 20 | 44 | 2.5 |

No healthy hospital was suspended.

**Not within 600 rounds.** An earlier expected failure demanded that. If a suspect is included with probability q, 600 rounds hold about 30 q failures, each of which is evidence by a factor of at most 1 / q. The product
is largest at q = 0.37, where it is 62,000, and a suspension needs 400,000. That is with the suspect known from the start. The search spans jobs, but a change of leader restarts it.

**A failed attempt** lowered the limit from the second failure on, and kept it after a suspension. In jobs of 81 rounds, the needless exclusions cost 0.009 to 0.013 of AUC.

**Cost.** In such a short job a fault in 5% of the rounds now leaves lists of 19.5 instead of 20.0 of 24 hospitals, and an AUC of 0.943 instead of 0.948 (12 jobs on toy data).

**Test.** `test_hospital_that_spoils_one_round_in_twenty_is_suspended_after_few_lost_rounds`.
