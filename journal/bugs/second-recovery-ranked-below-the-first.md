# A second forced recovery ranked below the first, and round IDs could repeat

**Found** by an independent test of the recorded history, by a model. The journal had admitted the repeated IDs.

**Symptom.** After two recoveries and a restart of all, about 175 rounds fell to 14.

**Cause.** A recovery added 100,000 plus 100 per second of its log's age to the generation. One from an older log thus got the higher number,
and the generation ordered the logs. The constant also added up, so a third recovery within 1,000 s stayed below a forgotten second one.

**Fix.** Generations no longer decide what is dropped: a recovery covers an entry only if it is later by term, round ID and time.
The new numbers depend only on the time since the log's first entry, so with correct clocks every recovery exceeds all earlier ones.

That time was at first the clock of one coordinator. It is now the median of the operator's clock and those of all coordinators that answer, which are at least three, so one wrong clock has no effect.

**What cannot be fixed.** Let half of those clocks have stopped, and recover twice from the same backup with no hospital present. The second recovery has the same inputs as the first, since no rule can tell which half is right.
A deterministic rule repeats the ID, and a random one exceeds the first with probability at most one half, by symmetry. A record in the operator's bundle would be one more disk that can be old. A hospital that remembers it refuses the lower version and stops the rounds.
For the same reason, only the time tells a disk that missed a recovery from one that went on after the recovery was forgotten.

**Cost.** If the clock of an absent coordinator was ahead, and no hospital showed its last entry, its return needs a second `padsum recover`.
The simulation's clocks are random, so its operator now repeats the command when the status says so. After an earlier recovery, the next one can
skip fewer than 100,000 IDs, so a clock that is far behind, yet after every known entry, has less margin than before.

**Failed attempt.** A log without any model version first fell back to the old formula. The search from `with_forgotten_recovery` showed a repeated version.

**Tests.** `recover_twice` in `tests/simulation/test_old_disks.py`; the searches from `with_two_recoveries` and `with_forked_logs`.
They find the planted `recovery_counts_from_its_own_log` and `any_recovery_accepts_later_losses`.
`test_recovery_exceeds_a_forgotten_one_unless_all_clocks_have_stopped` shows the rest, and `tests/operations/test_recovery_time.py` the median.
