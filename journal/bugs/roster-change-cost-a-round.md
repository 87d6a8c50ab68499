# A change of the roster cost a round, and its repetition waited for one

**Found** in an independent test of the membership, by a model. With unpaced rounds on real processes, each of 7 removals of a hospital cost a round, nearly always with no upload at all.

**Cause.** The command sent the roster to the key servers first, which passed it to the hospitals. These then refused the plans that the leader still made for the old roster.

**Fix.** The command asks the leader first, which opens no further round. After at most 1 s it informs the other nodes as before, so no leader can withhold a revocation. None of 7 removals then cost a round.
In a longer round, the removed hospital is one more dropout.

`member publish` also held the rounds, and waited for the active one, before it found its roster committed. It now looks first.

**Cost.** A revocation reaches the key servers up to 1 s later.

**Tests.** `tests/operations/test_publication.py`, `test_committed_roster_is_confirmed_without_a_wait_for_the_active_round`.
