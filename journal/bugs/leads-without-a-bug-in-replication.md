# Suspicions about the replication that showed no bug

Each came from an independent test by a model. The simulation has one job only, so the cases with several ran on real processes.

| Suspicion | Test | Result |
|---|---|---|
| Hung disks cause gaps of 14 s or more | On real processes, every fsync of the leader or of a follower hung for 26 s, twice each | The longest gap was 0.9 s |
| With every disk hung, `job resume` is silent for 120 s | The same at all three, three times | An error after 21 to 23 s, the write timeout. A leader that sends nothing at all costs the client's 120 s |
| A heartbeat after two refused dials hides a dead leader | `test_late_heartbeat_of_a_dead_peer_hides_it_for_one_failure_timeout` | For one failure timeout, like a leader that falls silent |
| Repeated recoveries lose data if combined with restores and prunes | On real processes with two jobs: twice a prune, a restore of two coordinators, a recovery, a prune, the third's return and a backup | The first job's model stayed the same in the log and both backups, and the lost rounds were in `replaced/` |
| A majority alone loses the newest disk's rounds | That disk and a restored one, then `padsum recover`, then an older backup at the third | The same model of 578 rounds throughout |
| An entry does not return from `replaced/` | A `job stop` on one disk without its commit marker, joined to three restored ones before the hospitals started | It was taken back, and the job was stopped |
