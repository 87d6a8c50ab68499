# An opaque plug-in is one hospital-level function

## Problem

Up to 0.4.0, padsum inferred four things about a `Trainer` or a Flower client, and each repair of an inference opened another fault.

| Inferred | How | What went wrong |
|---|---|---|
| Which arrays are variances | A sentinel of 233, written into live layers | Negative variances without layers or with bfloat16; 233 in a client's saved file; a bias that began as an integer was never trained |
| Whether `client_fn` can be repeated | By trying, with the first client as a fallback | A reused client trained with a stale scheduler; one with an exclusive lock never trained |
| How long `train` takes | Random records, and halves of the patients | One slow record in a client's own files doubled the reported time |
| That `predict` reads only its arguments | One fork per patient | A fitted scaler let one patient move all scores, beyond epsilon |

## Decision

padsum infers nothing. Commit 6f66d5e removed the search, the timing and the forks per patient; its parent has them.

**Roles are signed.** Values only decide whether `job start` demands a declaration. Accepting any named array as trained was dropped, since Flax calls a variance `var`: only listed names count.
A variance that starts as all zeros, or is a matrix, is not demanded, and must be declared unasked.

**Each `fit` has a process.** An earlier entry claimed that this loses `context.state`; it returns in Flower's own wire format, and the hospital keeps it per job.
The first version took 1.3 to 1.6 s per `fit` of a small PyTorch client, against 0.13 to 0.15 s in 0.4.0, because each fork's first optimizer imported `torch._dynamo`. With that imported before the fork it takes 0.08 to 0.11 s
(three calls each, on a loaded machine). A process that has threads after the import, as with CUDA, is replaced after each call instead. That was tested with a thread pool, not with a GPU.
A `Trainer` or a client object has no way to return its state, so it keeps one process, as documented.

A graceful exit would delete a plug-in's temporary files only if it does not hang. Each process has its own `TMPDIR` instead, which a waiting shell deletes, also after a crash of the hospital.

**The duration is signed.** Requiring it would have broken every existing job file, and timing the operator's machine is another guess. The default is half of the round interval, which delays no paced round.
Unpaced rounds now take 10 s unless the job sets less. A value that is too low [pauses the job](failure-detection.md). A late call is killed; 0.4.0 delivered it later, which hid that most rounds were noise.
Killing it at the round's deadline was a mistake: after a slow import, every call was late and caused another import, and the PyTorch example never trained. A call now has the whole duration before it is killed.
The import counts too, since many clients load their data there. For the same reason, a private hospital no longer reports that its parameter count differs, which may follow from its classes.

**Statistics are bounded for the hospital.** Scaling down the 125 values of a final round [gave no AUC](../bugs/flower-scores-depend-on-training-records.md). Two values do; [the manual](../../docs/privacy.md#hospital-level-statistics) has the widths.
The earlier intervals, which also covered sampling, were 0.11 and 0.15 wide with one label and 40 or 12 hospitals, and 0.07 and 0.17 with 14 labels. Curves and calibration are lost.
Corners at an AUC of 0 and 1 would remove the bias of a useless model, and double the noise. At first, noise alone made 3 of 560 labels of 12 hospitals look defined, so the count of participants now caps the denominator in that check.
The calibration round remains in the schedule, with the same two values, and nothing uses its sum yet. Removing it would give the votes a third more budget.

## The vector level

`hospital_level = "vector"` promised a hospital the patient's epsilon, but each split had the whole budget: the uploads of a job of epsilon 8 added up to 12.0.
These jobs now take the same shares and statistics, and add up to 6.7. The rest is reserved for repeats, and a vote uses a quarter of its charge against an empty hospital.

| Test AUC on the pneumonia X-rays: mean (lowest) of 10 simulated jobs of 60 rounds, with the head of 0.4.0 | 12 hospitals | 40 hospitals |
|---|---|---|
| Each split has the whole budget | 0.925 (0.903) | 0.935 (0.926) |
| The splits share it | 0.904 (0.865) | 0.934 (0.918) |
