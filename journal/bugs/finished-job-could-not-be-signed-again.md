# A revoked operator's finished job could not be signed again

**Found** by a model's reading of the revocation, and then shown on real processes. A hospital was down when a job ended, and learned of its operator's revocation first. It never stored the last model.
The manual's remedy, `padsum job update`, refused a finished or stopped job.

**Fix.** Both accept an update that changes no setting. A finished job gets only the new revision and signature, and a stopped one stays stopped.

**Tests.** `test_finished_job_can_be_signed_again_but_not_changed`, `test_stopped_job_can_be_signed_again_but_not_changed`.
