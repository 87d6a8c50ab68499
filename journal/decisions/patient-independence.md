# A patient's vector depends on that patient alone

## Problem

The proof gives a patient a vector of norm at most 1, and assumes that the other patients' vectors stay as they are. They
did not. BLAS adds a row's terms in an order that depends on the row's index, and one patient shifts all later rows. A
forged head with pairs of large, almost equal units lets that rounding decide each score: one patient moved a test round by
5.4, which is epsilon 47. A record that crashed or hung a plug-in moved the sum by 10 to 31, because the whole hospital then
sent zeros. A NaN in one row of features did the same.

## Built-in head

| Option | Result |
|---|---|
| One row per product | Fixes it, and gives up the matrix kernels |
| A fixed batch shape, with the index from the patient | Needs padding, and trusts the kernels |
| **Exact products (chosen)** | Holds for any order of summation |

Both factors are rounded to integers whose norms multiply to less than the significand, so every partial sum is exact
(Cauchy-Schwarz). Gradients use float32, which leaves 12 bits per factor, an error of 0.2%. Scores use float64, with about
21 bits. The other steps work row by row. The same search for a forged model, with 300 steps, then found 0.50, which is the
patient's own vector.

## PyTorch modules

Exactness is not available for arbitrary layers, and a fork per patient would be 1,000 times slower. So batches have one
shape, and a row's index is a CRC of its content; a data set stores no patient ID to hash. The shape cannot follow the
number of rows, since neighbouring data sets would differ at each threshold. This trusts PyTorch's CPU kernels to be
deterministic for one shape and index.

`vmap(grad)` costs about 1 ms per call, too much for small batches, so the module is traced once with `make_fx`. That has a
second gain: no code of the user's runs on a record, so none can hang, exit or keep state. Custom operators are refused, and
the graph is compared with the module on a second input. An operator that raises costs its row, found by bisection with
padding; if the padding itself fails, all rows fail, or a full batch would behave differently from a padded one.

What each step gave, for a perceptron on 1,000 rows (14 ms before):

| Step | ms |
|---|---|
| Batches of 32 / 64 / 128, clipping inside the graph | 61 / 61 / 46 |
| Clipping once per group of batches | 20 |
| Inference mode, and dropping the padding before the sum | 17 |

1,000 rows need 16 batches of 128, so half of the work is padding; with 10,000 a fifth. For a convolutional model the
first guess was wrong: the kernels were not the main loss. glibc returned each batch's buffers to the kernel, and two malloc
thresholds took a round from 1.5 s to 0.8 s. TorchScript was not tried, since it changes its kernels after a few calls.

## Other plug-ins

`train` is clipped as a whole, so any failure is within its sensitivity of 2. `predict` runs in one fork per patient, from a
worker whose plug-in has seen only random rows, and the hospital validates each score. Bisecting a crash is not enough: a
record can corrupt its batch without failing. A prototype measured 9 ms per fork; with PyTorch loaded it is 18 ms.
One forking process per core cut an evaluation of 125 patients, with two models, from 4.6 s to 1.0 s.

## Cost

Milliseconds for one round's computation with 14 labels, through the plug-in's process. Each figure is the median of three
runs, old and new side by side on a busy 32-core AMD EPYC machine; runs differ by up to a factor of 2.

| Model, training images | Training, before | After | Evaluation (an eighth as many), before | After |
|---|---|---|---|---|
| Built-in, 1,000 | 18 | 21 | 2.8 | 4.2 |
| Built-in, 10,000 | 112 | 136 | 12 | 24 |
| Linear module, 1,000 | 11 | 17 | 5.1 | 7.5 |
| Linear module, 10,000 | 90 | 113 | 8.3 | 11 |
| Perceptron, 1,000 | 14 | 27 | 3.9 | 6.8 |
| Perceptron, 10,000 | 121 | 144 | 11 | 17 |
| Convolutional, 96 pixels, 1,000 | 424 | 650 | 16 | 37 |
| `TorchTrainer`, 1,000 (one run) | 7.7 | 6.4 | 6.4 | 1,020 |

A toy convolutional model on 24 pixels took 3 times as long, since it is all overhead and padding.

## Reducing the cost

`benchmarks/training_time.py` times all of one hospital's computation in a job, start-up included, and also runs on 0.2.0. The
figures here are from two cores of a machine with a load average above 100, so single runs differ by a third.

**Plug-ins.** `TorchTrainer`, 1,000 images, 600 rounds, took 47.7 s (on one core) against 15.8 s, and reported readiness after 332 s in all.

| Change | Gain by itself |
|---|---|
| The best version's scores are kept from the evaluation in which it was the latest; calibration needs no new ones | 6 passes over the patients instead of 11 |
| The heap of the forking process is in huge pages, through glibc's environment variables | 16 ms per fork instead of 28 to 37 |
| `train` is timed in the training process, whose trainer object is then replaced | One import of PyTorch less, 4 s |
| A patient's least timeout is 0.5 s instead of 2 s; a child that only waited for a core or a disk does not time out | 1.5 s less padding per pass |
| `MADV_COLLAPSE` instead of the variables (not kept) | 25 to 17 ms per fork, but 0.3 to 0.8 s per call |
| libc's `fork`, without Python's handlers (not kept) | 120 page faults fewer of 720, and no measurable time |

Three alternating runs then gave 28.0, 30.2 and 24.4 s against 14.2, 15.9 and 15.9 s: 1.5 to 2.0 times. A training call is as fast as
before. A pass over 125 patients still takes 1.5 to 2 s instead of 4 ms, and no fork can close that: an empty one costs 8 ms. So short jobs
miss the limit. A demo of 200 rounds, with 12 hospitals sharing the two cores, took 353 s against 149 s (one run each).

Rejected on paper: scoring all patients in one process and checking a probe row after each, which misses state that spares the
probe; and tracing `predict`, which covers only PyTorch and silently drops NumPy steps that random rows do not exercise.

**Modules.** A call of the graph has a fixed cost of over 1 ms, so small batches lose what they save in padding. Milliseconds for 1,000 images:

| Batch size | 8 | 16 | 32 | 64 | 128 | 0.2.0 |
|---|---|---|---|---|---|---|
| Perceptron | 91 | 77 | 52 | 28 to 44 | 26 to 35 | 14 to 21 |
| Two convolutions, 24 pixels | 370 | 266 | 205 | 136 to 153 | 99 to 153 | 47 to 74 |

Images now use 64, which was a tenth faster in the two paired runs, and a fifth to a third for 125 images. The toy had another fault: its first layer works in
place, which spoiled the probe, so that its head was not factored. With that and without the dead operators it fell from 85 ms to 44 to
57, against 21 to 31 in 0.2.0. The two convolutions take 118 to 155 ms against 60 to 83 through the process, about twice as long, of which
the padding is a factor of 1.7. Per-image weight gradients as `unfold` and `bmm` were faster only for one input channel or 1 x 1 kernels, and up to
three times slower. Packing the batches fully would need kernels that are exact at every index, which a test can suggest but not show.

## What remains

Sums over patients are rounded, by about 1e-7 of their size, which no model can amplify. A module's process that runs out of
memory or exceeds `trainer_timeout_s` still gives zeros for the whole hospital; only the number of images decides that.

Since 0.5.0, an opaque plug-in has no fork per patient and no measured time limit; see [opaque-plugins.md](opaque-plugins.md).
