# A Flower client lost its state during a job

**Found by** an independent test of the clients, by a model. After a new import, even of a data set that the job did not read, a counter in `context.state` began again at 1, and an edited file took effect.
So it did after `job update` at a site with `require_approval`.

**Cause.** Both end the plug-in's process, and dropped the object that held the state, the local arrays and the pinned sources with it.

**Fix.** The host keeps those per job until the job ends. It keeps the sources of a module only once its tensors have passed the check, so a refused module can still be replaced.

**Cost.** The state of a job that a site has refused stays in memory until the job is stopped or removed.

**Tests.** `test_state_and_source_last_until_the_job_ends` and `test_refusal_or_removal_of_its_trainer_ends_a_jobs_plugin`.
