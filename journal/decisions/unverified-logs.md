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

- No round waits, since the quorum is at most `min_participants`.
- Job commands need hospitals after a restart of all coordinators, and so does a federation's first `job start`. Hospitals of an earlier release cannot compare,
  so an upgrade reaches them before its first job command.
- The return of an excluded coordinator no longer ends the wait. It proved nothing against old disks at all three.
- It proves nothing if the quorum's disks are old too.

## What must not wait

The wait used to be a reason in `waiting_for`, which means that nothing can be committed. Once every start has it, that would block `padsum handover`,
and call each new federation critical. It is now a warning, and a refusal has its own error type. A backup so falls back at once, where it had waited 15 s
for a leader. The advice names `padsum recover` only for hospitals that cannot return, since it ends the job.
