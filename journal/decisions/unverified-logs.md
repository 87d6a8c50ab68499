# Every generation waits for a quorum of hospitals

## Problem

Coordinators that all started from snapshots or empty disks answered operators from that log, and accepted job commands and prunes, until a hospital
contradicted them. They doubted a log only for two reasons: a mark that `padsum restore` had left on a majority, or a start without an excluded coordinator.
A snapshot leaves neither trace, and an expected failure in the simulation showed the wrong answer.

## Options

| Option | Verdict |
|---|---|
| A third reason for doubt | Impossible. Snapshots of all disks equal a power failure, and empty disks equal a first start |
| Always wait, unless a running process has verified the previous generation | Prototyped. That process may have lagged while the others were restored, so it still needs the mark and a second kind of generation |
| Every generation waits, unless an operator forced it | **Chosen.** It deletes the mark, both reasons, and the status's special case for a possibly superseded leader |

## Costs

- No round waited, since the quorum was at most `min_participants`. That was [too few](#the-full-quorum).
- Job commands need hospitals after a restart of all coordinators, and so does a federation's first `job start`. Hospitals of an earlier release cannot compare,
  so an upgrade reaches them before its first job command.
- The return of an excluded coordinator no longer ends the wait. It proved nothing against old disks at all three.
- It proves nothing if the quorum's disks are old too.

## What must not wait

The wait used to be a reason in `waiting_for`, which means that nothing can be committed. Once every start has it, that would block `padsum handover`,
and call each new federation critical. It is now a warning, and a refusal has its own error type. A backup so falls back at once, where it had waited 15 s
for a leader. The advice names `padsum recover` only for hospitals that cannot return, since it ends the job.

## The full quorum

With *N* hospitals and *m* = `min_participants`, *m* of them [can all have missed the lost rounds](../bugs/uninvolved-hospitals-verified-old-log.md) once *N* ≥ 2*m*.

| Option | Verdict |
|---|---|
| Await *N* − *m* + 1 for job commands only | A running job would still fork on the old log |
| Await only enough of each running job's cohort | The old log need not know the jobs of the lost rounds |
| **Await *N* − *m* + 1 for rounds too, unless an operator accepts the log** | Chosen. A forced recovery would end every job, although after a plain power failure nothing is lost |

The start of a generation without an excluded coordinator, and the growth to five, keep their former counts. Their argument needs only that the two overlap,
and a larger first one would leave an operator no leader whose log could be accepted.

Seconds from the start of all coordinators to the first opened round, with 40 hospitals and *m* = 14, in the simulation's virtual time, for three seeds:

| Hospitals | Quorum of 14 | Quorum of 27 |
|---|---|---|
| All have kept running | 1.3, 1.7, 1.8 | 1.3, 1.8, 1.8 |
| They start one by one over 60 s | 21.4, 21.6, 21.8 | 40.9, 40.7, 41.0 |
| 14 or more stay away | no wait | until the operator accepts |

Nothing changes for *N* < 2*m*.
