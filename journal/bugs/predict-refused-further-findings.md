# `predict` and `report --data` refused a data set that the site trains on

**Found by** an independent test of the clients and connectors, by a model, from the code, and repeated with both commands.

**How it showed.** For a model of `mass`, a table of findings that also had `hernia` gave "labels=('hernia', 'mass') differs from the model's".

**Cause and fix.** Only jobs and `site personalize` read such a data set with the model's labels. `align_dataset` now does so for both commands, and refuses undeclared or dropped labels as a site does.

**Left.** `--prevalence DATASET` still needs equal labels. Alignment makes negatives missing, which would overstate a prevalence.

**Tests.** The two `test_exported_model_*` in `tests/datasets/test_label_alignment.py`.
