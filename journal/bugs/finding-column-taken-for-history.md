# A column of findings was ignored as history

**Found** by an independent test of the import and the plug-ins, by a model. Cases in `Effusion (compared to prior)`, `findings_not_on_prior` and `indication_of_effusion` were stored as negatives.

**Cause.** A regression from the [attempt to ignore columns of history](history-column-refused.md) by a list of words.

**Fix.** The list is deleted.

**Cost.** A real column of history needs `--findings-column` or `--label-map` again.

**Test.** `test_finding_in_another_column_is_refused_whatever_the_column_name`.
