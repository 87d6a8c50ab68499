# A site's map made a finding positive that the job's data has as negative

**Found by** an independent check of the label maps, by a model. A job came from an import with `--label pneumonia --other-findings negative`. A site with the row `consolidation,pneumonia` joined it, also on real processes.

**Cause.** The job had only the rows of its import's map, so a source without a row passed as a translation.

**Fix.** `--data` gives the job an empty row for each finding that its import has left out, as far as the options and the header show that: unselected columns, NIH's other findings, and `*` after `--other-findings negative`.
The job's format is unchanged. A site of 0.5.0 applies the named rows, and ignores `*`. The earlier belief that this needs the findings of the operator's table was wrong: the option speaks for all of them.

**Cost.** A job with `*` must list each site's translations. The job shows the names of its table's unselected columns.

**Open.** If the job's data excludes nothing, as with PadChest's or VinDr's default or an import of 0.5.0, one site may still make positive what another has as negative.
A site sees only the job and its own import, and there `consolidation,pneumonia` looks like `lungenentzuendung,pneumonia`. So it can only refuse both, which `*` in every job would do, and which ends the translations of 0.5.0.
`test_two_sites_do_not_both_join_if_one_has_a_positive_source_of_the_other_as_negative` is an expected failure.

**A second attempt.** Three rules that need no new message were patched into the admission code, with real imports and a job whose map is empty. Each makes that test pass, and none was kept.

| Rule | Still joins, wrongly | Now refused, needlessly |
|---|---|---|
| `--data` always adds `*` | Nothing of the cases tried | Every translation, such as `Lungenentzuendung,pneumonia` |
| A site that counts unlisted findings as negative refuses a job without `*` | A table with a column `consolidation`, beside a site that maps it to `pneumonia` | Every PadChest site, and every one with `--other-findings negative`, even if no site has a map |
| The name of a known disease is no translation | `Konsolidierung,pneumonia` | `consolidation,pneumonia` where no other site has that finding. 0.5.0's manual asks for such a row, and promises not to compare it |

The conflict is between two sites, so a fix must bring all sites' positive sources to each, in the signed job or the log. A site's negatives would then depend on the other sites' maps, also during a job. That was not built.

**Test.** `test_site_refuses_a_job_whose_own_data_has_one_of_its_positive_sources_as_negative`.
