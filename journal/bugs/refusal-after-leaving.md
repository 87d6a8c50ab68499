# After `site leave`, `site refuse` refused an earlier job

An independent test of access, by a model, let a site leave, started another job, and ran `site refuse` and `site resume --rejoin`. The refusal went to the job from
before the departure, and the site sent 11 updates for the new one. A site that had left stopped following the job altogether, so as to keep its last model, and the
command took that job for the current one.

Such a site now follows the job's description and only stores no further model. `export` still defaults to the last model that it has. This costs nothing.
A stopped daemon cannot know the current job: `site refuse` then refuses the last one that the site has seen, and prints its name and ID.
Test: `test_site_that_has_left_refuses_the_current_job_and_stores_it_only_after_rejoining_and_approving`.
