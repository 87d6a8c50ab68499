# A repeated statistic sent values that the site had withdrawn

**Found by** an independent test of the repeated statistic, by a model.

**How it showed.** The closed centering round of a job on the data set `research` was lost. A site then ran `site remove-dataset`, refused that job, or raised `min_cohort_size` above its cohort.
In all three cases, a later job on the default data set got that site's stored integers. A decision during the first upload stops it after the integers are stored, so a lying leader could have got values that had never left.

**Cause.** A repeat checked the settings of the repeating job, and the approval of the statistic. Neither names the job or the data set that the integers came from.

**Fix.** The stored upload names both. The site reports, masks and sends it only while it has not refused that job, still has that data set, and accepts a cohort of that size.
Exempting a site that has confirmed the list was rejected: a site that is no holder confirms a list without knowing whether its upload has arrived.

**Cost.** Such a decision of one listed site blocks the repeat until it is undone. A new import of the same data set does not, since sites import routinely; the manual says so.

**Test.** `test_later_job_repeats_no_upload_that_the_site_has_withdrawn`.
