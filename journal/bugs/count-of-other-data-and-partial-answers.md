# A count read another data set, and counted hospitals below the limit

**Found** by two independent tests, by models. After a job with `dataset = "children"`, a count read that data set without saying so. And 24 hospitals with 29 cases of each of 14 labels
were reported as about 12 with 30 cases; 10 of the 14 intervals excluded the true 0.

**Cause.** The count copied `dataset` from the latest job along with its labels. A hospital's answer [rose over its last cases](../decisions/feasibility-counts.md), to 0.48 at 29, and the interval covered only the noise.

**Fix.** A count reads the default data set unless `dataset` is set, and the result names it. In model format 7 the answer is 0 or 1. A job of format 6 replays unchanged, and its interval now
reaches down to the number at which all other hospitals have added their largest partial answer.

| Option, with 14 labels | Noise | Why not |
|---|---|---|
| Keep the rise, and widen the interval | 1 | 31 (25 to 37) of 40 becomes 31 (12 to 37). Used for format 6 |
| A second rise above the limit, for a lower bound | 1.41 | No unbiased value, and a new layout |
| Count a patient for at most three labels | 1 | Misses cases with many findings |
| **0 or 1** | 1.93 | Chosen |

**Cost.** One patient can change all L answers, so at the same privacy cost their noise is L^(1/4) times larger, and under `"off"` up to 10 times. A higher epsilon now narrows the intervals until a hospital's
shift over the noise reaches its former bound: with 14 labels, at about 7.7.
Wrong guess: that less noise would do so by itself. The constant kept the step, and so the noise, as large as before; in 0.5.0, epsilon 8 even doubled the interval. The constant now shrinks with the noise.

| 95% interval, 40 simulated hospitals | 1 label | 4 | 14 | 14 at epsilon 8 | `"off"`, 1 | `"off"`, 14 |
|---|---|---|---|---|---|---|
| Format 6, noise only | ±3.3 | ±4.6 | ±6.4 | ±12.1 | ±1.8 | ±7.6 |
| Format 7 | ±3.3 | ±6.6 | ±12.3 | ±6.4 | ±5.3 | ±22 |

**Tests:** `test_hospital_just_below_the_limit_is_not_counted` and the four after it, in `tests/learning/test_counts.py`.
