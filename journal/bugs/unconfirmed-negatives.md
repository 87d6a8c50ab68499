# Findings that are no label became negatives

**Found** by an independent test of the admitted limits, by a model.

- With `--label pneumonia`, images of `COVID-19` and `reading due` were negatives. A note listed them, and the import succeeded.
- A job's map made `consolidation` a positive. A site whose map omitted it trained with half of the job's positives as negatives.
- A data set in which 0.4.0 had stored unread images as negatives passed `doctor`, and was trained on.

**Cause.** Only names were compared, and no list of words can tell a subtype from another finding. A site compared only the sources that both maps listed. Nothing checked which release had imported a data set.

**Fix.** Outside the public layouts, such a finding needs a row in the map or `--other-findings`, as does a class of an archive. The data set records which unlisted sources it may have
counted as negative, and a site refuses a job that makes one of them a positive. [The decision](../decisions/unlisted-findings.md) says why that record holds no finding of the table, and what applies to earlier imports.

**Cost.** Some tables that 0.5.0 took need the option. A site that uses `--other-findings negative`, or PadChest's or VinDr's layout, must list the job's positive sources in its own map.

**Tests:** `tests/datasets/test_negatives.py`.
