# Check of the fixes to witnesses, staging, prunes and verification

By a model that did not write the change. It then wrote the three fixes below, which have had no independent check.

## Finds

- [One enrolment let an old log pass](../bugs/enrolment-let-old-log-pass.md), also in 0.5.0.
- [One connection reset failed a large start](../bugs/connection-reset-failed-large-start.md), a regression.
- [Repair warnings](../bugs/discarded-job-awaited-repair.md) stayed for a job that had returned to an earlier model, or was from before 0.5.0.

## Verdicts

| Subject | Verdict |
|---|---|
| "What witnesses cannot show" | Did not hold: it ruled out detection, not prevention. Fixed, except where all witnesses have been replaced |
| "Why an excluded replica cannot stand in" | Holds, given rules 5 and 6. It did not say why hospitals cannot record the end of an exclusion; it now does |
| The two proof tests in `test_disk_fault_waits.py` | Accepted. The second sees the loss with the planted rule, and none without it |
| The script of the removed participants | Accepted: it shows the bug on 0.5.0, and now reaches the refusal. Its enrolment variant reaches the refusal too, with one more `--accept-log` in its setup |
| `test_lost_queued_model.py`, `test_prune_without_leader.py`, `test_false_violations.py` | As strict or stricter, by reading |
| `test_discarded_job.py` | As strict, since it asserted the count that the status shows. Rewritten with the fix |

## What held

- On real processes, a coordinator whose clock was ahead rejoined after one recovery: as a node of 0.5.0, beside a survivor of 0.5.0, and after a survivor was paused for 25 s once the recovery had started etcd.
- The exhaustive search with one fault from `with_restarted_recovery` and `forced` (770,000 states), and 16 seeds of `--recovery`.
- All 12 scripts of lost data. That of the uninvolved hospitals needs its ported setup.
- `padsum verify` reported blobs that two replicas lacked, also beside a flipped bit. It reported a saved round that an unverified log had abandoned and an operator had then accepted, from bundles and from exports.
- Removing 2 of 14 hospitals and killing all coordinators needed no `--accept-log`. A model of 32 MB started with 134 MB free.

The rule on clocks during a change of the number of replicas was only read: any change clears it.
