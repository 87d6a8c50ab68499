# `cluster-version --commit` advised an option that it lacks

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With two of five coordinators running, the commit rightly changed nothing, but said "or pass --offline".

**Cause.** `open_authority` assumed that each of its callers has that option.

**Fix.** The command says that it has none, as `resize-coordinators` does.

**Test.** `tests/operations/test_cluster_version.py`.
