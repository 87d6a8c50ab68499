# Sites' views and label maps were never compared

**Found** by a model that read this journal's admissions. A site with `--view lateral` joined a job for frontal images.

**Cause.** A data set recorded both options, but a job had no field for them.

**Fix.** A job has `views` and `label_map`, which `--data` fills in. Equality would be too strict: a site with only frontal images
needs no `--view`, and each map names its site's own findings. So a hospital refuses only a contradiction: no view in common, or
other labels of the job for a source that both maps have. Two different names that mean the same finding cannot be compared by a
program.

**Cost.** Two optional fields in a job. `job update` may change them, which is the remedy if two sites use one name for different
findings.

**Later.** "No view in common" still admitted an import without `--view`, or with frontal and lateral images, to a frontal job. The import's views must now be
a subset of the job's. A site whose images state no view declares it with `--assume-view`. Recording the views that occur instead was rejected: a refusal would then
tell the coordinators, without noise, whether one record is lateral.

**Test.** `test_hospital_with_other_views_refuses_the_job` and its neighbors in `tests/datasets/test_label_columns.py`.
