# After an upgrade between jobs, every hospital reported a problem

An independent test of the operator's tools, by a model, upgraded a federation whose job had finished. Each hospital refused the job for its older
format and advised `padsum job update`, which refuses a finished job, so the status stayed degraded. A site that had missed the job's end
[also did not store its model](final-model-after-key-replacement.md).

A finished job needs no update, so a hospital no longer reports a refusal of one. A site also verifies the signature of a job in an older
format, and only refuses to train for it. This costs nothing.
Test: `test_refusal_of_a_finished_job_is_no_problem`.
