# A site sent the statistic after refusing it, and stored an unapproved revision

**Found by** an independent test of the hospital, by a model.

**How it showed.** `site refuse --statistic` succeeded while the site awaited its pads, and the site then sent its values. A site with `require_approval` that reconnected after a `job update`
stored and exported the newest model, 17 rounds past its approval. From the code: `remove-dataset`, `remove-trainer` and `min_cohort_size` stopped no upload in progress, and unaccepted limits did not make the statistic wait for approval.

**Cause.** Each kind of decision had its own check, at its own time. Only a job's consent was asked before each write to the socket, and only the departure before a model was stored.
A subscription named no revision, so the leader sent the current one.

**Fix.** `Site.find_denial` decides on shares, updates, the statistic and models, from the files as they are at that moment. It is asked before each write to the socket, when a model arrives, and again before it is written.
A site that requires approval names the approved revision in its `Subscribe`, and the leader sends an offer in place of any other. That field needs cluster version 2; before it, such a model arrives and is discarded.

**Cost.** One check of the job's limits per 128 KiB of an upload, and three `stat` calls per model version. A model that has arrived in the 10 s before a stricter setting may not be stored.
The first version also dropped those before `site leave`, which a test on real processes found; like `refuse`, that command now has the daemon store its models first.
A site that requires approval needs one more round trip after a new signature.

**Tests.** `test_refusal_of_the_statistic_stops_only_its_upload`, `test_stricter_setting_stops_a_masked_update`, `test_site_keeps_the_last_model_of_the_revision_that_it_has_approved` and
`test_site_gets_no_model_of_another_revision_until_it_has_approved_that`. One test had required that a refused job's model is stored after a rejoin; it now requires an approval first.
