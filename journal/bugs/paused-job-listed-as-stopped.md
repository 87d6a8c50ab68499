# A site listed a paused job as stopped

An independent test of the researcher's tools, by a model, found it. To operators, "stopped" means ended for good. The `Welcome` said
only whether the job runs. It now also says whether it is paused, and `status.json` keeps that in a field that earlier releases ignore.
Test: `test_job_list_has_the_operators_status`.
