# Labels mean the same at every site

## Problem

Format 1 (0.1.0) stores labels after `--uncertain` and `--blank` were applied, and not the options. 0.2.0 refused such a data set
in any job made with `--data`, even after `data upgrade`. The first fix counted a missing policy as the defaults, so a site
that had imported with `--uncertain positive` joined a default job unnoticed. So did a CheXpert site that had used no option at
all, since its blanks are negative by default.

A second path had the same result: a job without `--data`, such as the `[job]` of a federation file, had no policy and
accepted every data set.

## Options

| Option | Result |
|---|---|
| Infer the policy from the stored labels | Impossible. A table with -1 under `--uncertain positive` and the same table with 1 under the defaults give equal files. The cache holds only features. |
| No policy counts as the defaults | The fault above. |
| `data upgrade` records the defaults unless told otherwise | The same fault, and the guess can no longer be told from a statement. |
| `data upgrade` succeeds without a policy, and the next job is refused | 0.2.0's behaviour. The error comes weeks after the command, when a job starts. |
| **`data upgrade` requires both options (chosen)** | Every data set that it has accepted can join the next job. The error names the default values. |

A site that ran the `data upgrade` of 0.2.0 runs it once more, as a step of the upgrade. Otherwise it refuses the next job, and
the status shows the command.

A new job without a policy now takes the defaults. A running job of an earlier release that has none keeps its sites: it never
stated a meaning, and stopping it would lose its budget.
