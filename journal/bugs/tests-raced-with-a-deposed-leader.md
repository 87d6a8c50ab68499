# Two simulations raced with a deposed leader

**Found** by the test suite. A bisection led to 35f37f08 for both. That commit draws one more token per recovery, and so shifts every seed's trace.

**Cause.** A leader that hands over keeps its term until it hears of the next one, so that a failed handover leaves it in place. For some milliseconds, both machines can therefore have a `term`.
The predecessor can neither commit nor answer as the leader meanwhile. Both tests assumed that this never happens.

| Test | What happened | Change |
|---|---|---|
| `test_change_of_leader_changes_no_lateness[True-17]` | `leader_machine` returned the first machine with a term, the predecessor. Its status rightly had `is_leader=False`, and so no lateness | `leader_machine` returns the machine with the highest term. The test's body is unchanged |
| `test_leadership_moves_to_a_coordinator_that_reaches_the_hospitals[2]` | Its five rounds were saved before the handover, so it asserted the end of the old term in the millisecond in which the new one began. That ended 12 ms later | The old term must end within 0.1 s. Five rounds must follow *after* that, in the same 30 s, and no isolated machine may lead at any time during them |

**Wrong guess.** The commits that changed how lateness is reported, 31e7bc12 and 32a88b5e, have no part in it.

The second trace also showed [a needless handover](isolated-leader-chose-an-isolated-successor.md), which happened before that commit too.
