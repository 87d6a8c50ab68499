# Leads that nobody has followed

From independent tests, by models. Each was reasoned from the code or seen once, without a control, so none is a known
issue yet. Remove a lead when it has been tried.

**Replication**

- The recording of an earlier release in `tests/released/test_upgrade.py` twice failed on a busy machine, once with no coordinator listening. No log was kept, so the cause is inferred.
  `init` reserves 13 of 27,304 ports only while it runs, and another test can take one before `up`. Taking one by hand gives exactly that symptom with 0.4.0: `up` exits, and every connection is refused.
  A cluster that takes 50 ports in that window collides with a probability of 2.4%. The recording repeats its start only after `up` has named a port in use, so it hides no other failure.
  Release 0.1.0 also once reported no healthy replicas at its first start.
- A key server appends to `plan-draws.jsonl` on the event loop, so a file system that also blocks unsynced writes probably freezes it.
- In two of six runs of `all_faults`, one of them with 0.3.0, an etcd member exited on a failed write. The scenario's full disks are the likely cause.
- `recover --discard-job` is untested while the model's holder is offline.
- Three in-process replicas once sent no reply for 3 s, in a test on two cores.
- A damaged last frame once cost an entry, which was probably uncommitted.
- A replacement with an empty disk, started after a recovery beside a hung voter, once seemed to have exited. Seven repeats passed.

**Recovery**

- A replica that already waits for a peer's hung disk may not ask a peer that becomes live later.

**Key**

- A job of 32 million parameters briefly showed that key expires, before its first training round.
- One device per link is untested.
- At 4 or 2 bits, a new leader may take a wider field than `padsum plan` assumes. Three small federations passed.

**Import and models**

- A job's pinned source file may fail to load once it is moved.
- In `simulate_job`, each plug-in process compiles libraries from `pip --target` again, and over 500 hospitals may exhaust the file descriptors.

**Not covered by any recorded history:** power failures, hung reads, clock jumps, large models, the graph scheme, exhausted inodes, and 100 hospitals or more.
