# The first round after an enrolment waited for the leader's reads

**Found by** the final test of real clusters' histories, by a model. No release has the bug.

**How it showed.** `member add` stopped all rounds while the leader's reads failed, or for 43 s if they hung. The status said "reading the roster of the last round from the log".

**Cause.** The check of an enrolment found the last round's index through any replica, but read the state at that index only from the own disk.

**Fix.** `HedgedReader.read_state_field` asks the peers if the own read fails or is late. It searches their entries backwards for the last roster, because no hash covers the states in their segments. That needs no new message.

**Cost.** Only while the own read fails or is late: one request to a peer per 128 entries since the previous change of the roster.

**Not changed.** `Witnesses.load_work_roster` also reads only the own disk. Until that succeeds, all hospitals that were ever removed raise the quorum that verifies a log.

**Test.** `test_enrolment_does_not_wait_for_the_reads_of_the_leader` requires that rounds resume, and with too few earlier hospitals that the wait names the right enrolment.
