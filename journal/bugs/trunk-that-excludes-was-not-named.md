# A trunk that kept hospitals out of punctual rounds was not named

**Found by** an independent test of the dashboard, by a model.

**How it showed.** Behind a trunk of 20 B/s, a hospital had 4 uploads against another's 14. The job was on time, the status named no limit, and the hospital's links looked full.

**Cause.** Only a round that waited for key named a group. The planner does not wait for a hospital that it cannot supply: it leaves that one out.

**Fix.** The scheduler keeps its last round that omitted a ready hospital. For ten cycles, the status names each group that could not have supplied that round with the omitted hospitals:
their unavoidable pads and the round's own exceed both its stock and its key of one cycle. A hospital that is out because its links are dead names no group.

Recording the planner's own reason was rejected on paper. It compares whole rounds by their value, so it has no single reason for one hospital.

**Tests.** `tests/cluster/test_scarce_trunk.py`, which was an expected failure, and `test_trunk_is_named_only_if_it_keeps_a_hospital_out_of_paced_rounds`.
