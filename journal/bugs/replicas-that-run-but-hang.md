# Coordinators that ran but hung stopped the rounds

**Found** by an independent test of the replication, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A replica that copied the log over a slow link blocked every later generation, and `padsum recover` | any installation counted as a generation about to start | only until that generation has an entry |
| One hung disk blocked the recovery of the others, and `padsum recover` | the hung replica was chosen as the source, and could never promise | it counts as absent, and a leader excludes it as a voter |
| A leader with a hung disk led for 20 s | only completed writes raised its latency | one in progress does; the handover does not wait for rounds that cannot end |
| A leader that could not dial its followers led for minutes | their calls kept both sides alive, and only its own carry entries | it resigns after two unanswered heartbeats, and is no candidate |
| A catch-up never ended if a read hung at its source | the source's keepalives counted as progress | the source refuses after 45 s, and the next one is asked |

A timeout at the caller was considered for the last one, but cannot work: the server sends keepalives for as long as a call runs.

**Cost.** A single write of over 5 s at the leader now causes a handover, unless the others are as slow.

**Tests.** `tests/simulation/test_hung_replicas.py`, `test_replica_whose_write_hangs_counts_as_absent`, `test_write_in_progress_raises_the_write_latency`,
`test_leader_whose_hung_disk_blocks_the_commits_yields_without_waiting_for_its_work`. The simulated disk delays a write before it is timed,
so a first attempt to test the hung leader there showed nothing.
