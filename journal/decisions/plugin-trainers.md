# Plug-in trainers

## Problem

A trainer is someone else's code inside a daemon that holds pads and must answer within a round's timeout. A hang, an
exception or a NaN may cost only that hospital's turn.

## Isolation

| Option | Verdict |
|---|---|
| A thread | Cannot be killed, and native code that holds the interpreter lock stops the protocol too |
| `multiprocessing` | Pickles the replies, and a fork would copy pads into the child |
| A new process per call | Pays for importing PyTorch in every round |
| One long-lived process, msgpack over a socket pair | Chosen. Stored features travel by path and are mapped, not copied. |

Any failure restarts the process: after one NaN, an optimizer's moments would poison every later update.

The child must die with a killed hospital. A watchdog thread does not run while the lock is held, and `PR_SET_PDEATHSIG`
fires when the starting *thread* ends, which here is after every training call. Instead the child owns the read end of a
pipe with `O_ASYNC` and `F_SETSIG = SIGKILL` for its process group, so the kernel ends it and its data loaders. A test
hangs the child in `sleep` with the lock held and kills the parent.

## Mistakes

- The first version put the exception's text into the error, and the hospital forwards errors to the coordinators for
  `padsum status`. Such text can quote a patient's file name or parameter values. Now only the exception's type leaves.
- The PyTorch example first used PyTorch's default thread count. On a 32-core machine with a load average above 100, a test
  of 1,200 tiny steps took 506 s; with one thread it takes a few seconds, most of them for the import.

## The clip norm under privacy

The noise for a plug-in must cover a whole clipped update, and the parameters collect it in proportion to
`clip_norm * rounds`. The built-in head's default norm, which bounds one record's gradient, was far too large here.
PyTorch example with 16 hidden units, built-in backbone, pneumonia set, 40 uneven hospitals, five dropouts, epsilon 8,
simulated; each cell is one run's validation / test AUC.

| `clip_norm * rounds` | 100 rounds | 300 rounds | 100 rounds, 64 hidden units |
|---|---|---|---|
| 0.3 | 0.925 / 0.870 | | |
| 0.5 | 0.955 / 0.893 | 0.956 / 0.931 | 0.914 / 0.875 |
| 1 | 0.964 / 0.895 and 0.967 / 0.897 | 0.958 / 0.903 | 0.962 / 0.887 |
| 1.5 | 0.968 / 0.920 | 0.943 / 0.904 | 0.938 / 0.875 |
| 2 | 0.912 / 0.894 | 0.951 / 0.898 | 0.943 / 0.811 |
| 3 | 0.925 / 0.859 | | |
| 10 | 0.823 / 0.751 | | |
| The former default | 0.818 / 0.747 | | |
| No privacy | 0.993 / 0.939 | | |

The default is now `1 / rounds`, and the example has 16 hidden units. A real cluster of 40 hospitals then reached
0.961 / 0.894 in 150 rounds. Closing the gap to the built-in head would need per-record clipping inside the plug-in, which padsum could not verify.

## Flower

`NumPyClient.evaluate` returns a loss and metrics but no scores, so it cannot fill score histograms. The adapter does not
call it, and uses an optional `predict` method. The example count from `fit` is not used as a weight: it would have to
travel unmasked, or be recoverable from many sums. flwr pins narrow ranges of Typer, Rich and cryptography, so the lower
bounds of those packages must stay within its pins.
