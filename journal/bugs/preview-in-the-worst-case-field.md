# The verdict was critical between rounds that were saved on schedule

**Found** by an independent test of slow links, by a model. With 12 hospitals, 53 B/s and an interval of 780 s, the status after each round was "key expires before the links hold enough for a round".
It stated a need of 48.4 KB per link, and the next round took 23 KB.

**Cause.** Between paced rounds, the scheduler previews a round in which every holder contributes. The leader chose its field for the hospitals that were ready.
While all of them computed their updates, that count was 0, which selects the worst-case field. The verdict was healthy again once they were ready.

**Fix.** While too few hospitals are ready for a round, the leader chooses the field for all holders. The field of a round that opens is unchanged.

**Cost.** None found. The same error had doubled the pad size that hospitals were asked to buffer meanwhile.

**Test.** `test_paced_round_is_previewed_in_its_own_field_while_the_hospitals_compute`.
