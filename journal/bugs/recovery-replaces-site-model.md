# A recovery replaced a site's finished model with an earlier one

**Found** by an independent test of the recovery, by a model. It corrupted the last round's files on the only remaining disk and ran `padsum recover`, whose listing said that the job
returns to round 19. The sites held the only copies of round 20, and afterwards exported round 19.

**Cause.** A site kept one file per job, and overwrote it with each version that the leader delivered.

**Fix.** Before a version with fewer rounds, or another finished one, replaces the stored one, the site copies that to a file ending in `.replaced`. `job list` shows it as a job of its own,
and the listing of `recover` says how to export it. Only the copy with most rounds stays, so coordinators cannot fill the disk. Never storing an earlier version was rejected: the site's export
would differ from the operators', and the resumed job would overwrite the model in the end.

**Cost.** Each write of a model first reads the stored one. Earlier releases ignore the new file.

**Tests.** `test_recovery_to_an_earlier_version_keeps_the_finished_model` and the one after it.
