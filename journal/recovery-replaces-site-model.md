# A recovery replaces a site's finished model with an earlier one (open)

An independent test of the recovery, by a model, corrupted the last round's files on the only remaining disk and ran `padsum recover`. Its listing said that the job
returns to round 19. The sites held the only copies of round 20, and afterwards exported round 19.

A site keeps one file per job, and overwrites it with each version that the leader delivers, also with an earlier one. No fix was attempted, for lack of time. An export
at a site before the recovery keeps the model. `test_recovery_to_an_earlier_version_keeps_the_finished_model` is an expected failure.
