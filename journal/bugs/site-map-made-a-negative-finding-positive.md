# A site's map made a finding positive that the job's data has as negative

**Found by** an independent check of the label maps, by a model. A job came from an import with `--label pneumonia --other-findings negative`. A site with the row `consolidation,pneumonia` joined it, also on real processes.

**Cause.** The job had only the rows of its import's map, so a source without a row passed as a translation.

**Fix.** `--data` gives the job an empty row for each finding that its import has left out, as far as the options and the header show that: unselected columns, NIH's other findings, and `*` after `--other-findings negative`.
The job's format is unchanged. A site of 0.5.0 applies the named rows, and ignores `*`. The earlier belief that this needs the findings of the operator's table was wrong: the option speaks for all of them.

**Cost.** A job with `*` must list each site's translations. The job shows the names of its table's unselected columns.

**What remains.** If the job's data excludes nothing, as with PadChest's or VinDr's default or an import of 0.5.0, one site may still make positive what another has as negative.
A site sees only the job and its own import, and there `consolidation,pneumonia` looks like `lungenentzuendung,pneumonia`. So it can only refuse both, which `*` in every job would do, and which ends the translations of 0.5.0.
`test_two_sites_do_not_both_join_if_one_has_a_positive_source_of_the_other_as_negative` is an expected failure.

**Test.** `test_site_refuses_a_job_whose_own_data_has_one_of_its_positive_sources_as_negative`.
