# A site never stored a job's last model once its signer's key was replaced

An independent test of the hospital as a client, by a model, kept a site offline until the job had ended and its operator's key had been
replaced. The site's status said "finished, round 20 of 20", and `export` wrote round 5. Only models with a valid signature were stored, so
that a coordinator cannot fill the disk, and a finished job cannot be signed again.

A site now also keeps the models of the job whose signed settings it has verified before, if they are unchanged. It still trains for no job
with an invalid signature. A site that never verified the job's last revision keeps no later model of it; its status now shows the round that
it has, and says why. Test: `test_verified_job_is_kept_after_its_signer_is_revoked_and_no_other`.
