# `job start` runs a Flower server on with synthetic replies

## Problem

A hospital asks only the strategy's `configure_train` for a round's configuration. A schedule in the server's own loop, in `aggregate_train`, in `aggregate_evaluate` or in a second `start`
[stayed at its first value](../bugs/flower-schedules-differed.md). Only the server's own code knows those values, and it needs replies to go on.

## Options

All but the last were rejected on paper.

| Option | Result |
|---|---|
| Refuse every server with a loop or its own `aggregate_train` | Most of them only log or save checkpoints, and work today |
| Go on with no replies, as if all clients had failed | Skips a schedule under `if arrays is not None`, and crashes other servers |
| Go on with synthetic replies at each hospital, before each call | The time grows with the round, within a private job's fixed `training_s`, and nothing can be refused before the start |
| **Go on once at `job start`, and sign what differs from `configure_train`** | Hospitals run no more of the server than before, and a job without such a schedule is unchanged |

At the first train message, the process forks three times. In two forks all metrics fall and the arrays stay, and in the third both rise. A value that differs between those, but not between the two equal ones,
depends on the replies, which no server gets under secure aggregation. That job is refused. The values are the option `padsum-server-schedule`, so no format changes.

The forks compute on synthetic values, and would overwrite a real run's checkpoints. So `open` for writing, `torch.save` and changes of directories succeed without effect there.
An audit hook denied connections and subprocesses, and Landlock, where the kernel had it, the writes of native code. [A seccomp filter has replaced both](../bugs/synthetic-replies-reached-files.md),
and [a fourth fork](../bugs/early-stopping-cut-a-schedule.md) outlasts early stopping.

## What failed

The falling metrics first began at 1, so a server that stops at an accuracy above 0.9 ended early in every fork, and its schedule with it. They now begin at 0.5.

## Cost

`job start` takes longer: in all 9 s for 20 rounds of a server with 9 million parameters, and 18 s for 500 rounds of a tiny one, on three shared cores. A fork ends after 60 s or 2,000 rounds.
A rate that changes in each of 2,000 rounds takes 55 KB of the job's settings.

## What remains

If the server raises in a fork, for example since it reads a test set that this machine lacks, its later rounds are unknown. With a schedule so far, the job is refused. Without one it starts with a warning,
since a failed last line of an ordinary server looks the same. `evaluate_fn` still never runs. A dependence on replies that neither course of the metrics triggers is taken for none.

**Tests.** `tests/learning/plugins/test_flower_schedule.py`, against Flower's own loop, with 1.24 and 1.47; `test_flower_app_follows_the_schedule_in_its_servers_loop` on real processes.
