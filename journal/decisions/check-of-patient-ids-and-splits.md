# A check of patient IDs, split options and the statistic's share

By a model that did not write the fixes of [the earlier check](check-of-negatives-and-new-patients.md). The two new fixes are by that model, and have had no independent check.

## Found and fixed

- [A second text syntax of one ID lost the costs of the first](../bugs/second-text-syntax-lost-costs.md).
- [A normal image was negative for `no_pneumonia`](../bugs/normal-image-was-negative-for-a-negation.md).

## What held

Two runs had 12 real hospitals that started on 0.5.0. Two sites were upgraded first, and then all nodes.

| Case | Result |
|---|---|
| 200 patients spend their lifetime budget under 0.5.0 as `="0300"` or `'0400`; the upgraded site imports new images of them, and 50 new patients | It leaves out exactly 200 |
| During a job, 0.5.0 and then 0.6.0 import the same archive again | A site of each release goes on uploading |
| Before the commit, a job reuses the statistic of epsilon 1, and is extended from 8 to 30 rounds (second run) | Training costs 2.742 at a site of each release. That exceeds the 2.457 of training's share, as the proofs' page says of earlier formats |
| The same after the commit, with one site killed and restarted before the extension | 2.445 at that site and at another |

With the real import commands and a site's patient record, but no cluster, an import of 0.5.0 and one of 0.6.0 had the same fractions, with and without a `split` column.
`--test-fraction 0.3` was refused in both, and an explicit 0.1 was not. 0.5.0 cannot import into a directory of 0.6.0, whose cache it refuses.

Wrong merges of IDs were only looked for in the code: it removes just `="..."` around a whole cell, or a leading apostrophe if there is no other. Not run: the new line of `job start` beyond its test, and a raised epsilon or a missed statistic on a cluster.

## The proof about imports of 0.5.0

Its premise holds. 0.5.0's command gave the columns and the findings the same labels, features, patient numbers and manifest, apart from the revision. Neither directory had a further file.

- **For a job with a label that the data set lacks, the proof holds.** The 20 rows must have the same values with and without the last patient. As negatives they are wrong for a table of one column, and as missing they lose the negatives of a table of two.
- **It says nothing about a job that lacks a label of the data set**, which was the other half of the expected failure. A job with only `mass` is accepted with D and refused with D'. But a site could read D' as it reads a new import of findings:
  without `hernia`, and with no negative in a row that has it. The 20 rows keep their values, no negative is wrong, and 0.5.0 refused that data set anyway.

So the test that replaced the expected failure was right for the first case, and asserted the second as required behavior without a reason. It now has only the first. The second is a known issue again, with its strict expected failure.
That reading was not built: for a table of columns it drops true negatives, which biases an evaluation, and one patient could still decide the first case.
