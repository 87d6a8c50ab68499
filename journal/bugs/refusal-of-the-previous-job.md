# On a nearly full disk, `site refuse` refused the previous job

An independent test of the hospital as a client, by a model, left room for small files but not for a model. `site refuse` printed the
previous job and exited with 0, and 14 more updates were sent. `export` wrote the previous job's model without a warning.

The daemon skipped `status.json` when the model could not be written, answered the command's request to store both with 200 all the
same, and the command took the old file for the current job. Now the status is written whatever happens to the model, and a failure to
write it is the reply. `review`, `approve` and `refuse` fail unless a running daemon has confirmed the write, and name `site pause`,
which needs no job. `export` refuses to substitute an earlier job for the current one.

The cost: those three commands fail while the daemon runs but does not answer on loopback.
Tests: `test_refusal_names_the_current_job_although_its_model_has_no_room` and
`test_site_that_starts_on_a_full_disk_is_running_and_refuses_no_earlier_job`.
