# Check of a Flower server's synthetic run, the pause for an unchanged model, and Wilson's intervals

A model that had not written them checked 043a4d38 to d2248544.

| Case | Result |
|---|---|
| The Flower tests with Flower 1.20.0, as in `.ci/run` | 58 passed, 12 skipped. That release has no `flwr.serverapp.strategy`, so the tests of schedules are skipped |
| `job start` on a real cluster, with 14 servers that write, rename, delete, copy, archive, rotate a log, use SQLite, or start a process or a program | No content, name, mode or modification time changed. One removed an extended attribute, and six [lost their schedule](../bugs/ordinary-writes-ended-the-synthetic-run.md) with a warning |
| The system call numbers, against `asm/unistd_64.h` and `asm-generic/unistd.h`, and AArch64's audit constant | All agree. 452, for `fchmodat2`, is newer than these headers. The three forms of `removexattr` were missing |
| An unknown architecture | Only the existing test, which passes: the fork ends, and `job start` warns. A failing `prctl` takes the same path, which was read but not run |
| Two kinds of early stopping, and a demand for 30 replies, on the cluster | [Schedules of 4, 6 and 1 rates instead of 30](../bugs/early-stopping-with-large-gains.md), without a warning |
| A rate of 0 in round 2 of 4, at 11 real hospitals | [A false pause](../bugs/rate-of-zero-paused-a-job.md) |
| Four large fixed seeds, and four generators with the system's entropy, in a real worker | The first repeat, and the others do not |
| The four rates' intervals in three new cases, with 100 simulated sums each: 11 hospitals, a separation of 4.5, a prevalence of 0.03 | Each holds the true value 96 to 100 times |

From reading the code alone:

- One patient can decide only whether their own hospital sends the failure signal, which is within the sensitivity and under the noise. A pause needs about half of the hospitals.
- A job still pauses if most sites never change the parameters, for example because they have less than one batch and drop it. Those sites do send only noise.

Not tried: an AArch64 machine, a kernel without seccomp, and real trackers.
