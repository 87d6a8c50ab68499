# A column of history beside the findings was refused

**Found** by an independent test of the import and the plug-ins, by a model. 0.3.0 correctly ignored `pneumonia_vaccine` and `indication` beside `diagnosis`.

**Cause.** Any column that named a label counted as a [second source of findings](label-column-beside-findings.md).

**Fix.** A column is ignored if its name speaks of history, vaccination or the indication. Accepting all other words was rejected, since `effusion_left` holds cases.

**Cost.** It is a list of words. Other tables, and an `outcome` of `resolved`, which may deny the finding, need the option that the error names.

**Tests.** `test_clinical_context_beside_the_findings_is_ignored` and `test_error_for_an_ambiguous_column_names_the_option_that_resolves_it`.
