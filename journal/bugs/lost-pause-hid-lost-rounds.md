# `padsum recover` showed no extent of a loss that ended with a pause

**Found** by an independent test of the upgrade, by a model. With over 100 rounds lost, the list said only that hospitals had seen the job as paused.

**Cause.** It described only the latest entry that any hospital had presented, and a job change has no round ID.

**Fix.** It also names the latest round that a hospital presents, and gives the index of a later entry beside that of the remaining log's end.
If every hospital presents the pause, the coordinators learn no round ID, so the loss is given in entries.

**Test.** `tests/operations/test_recovery_loss.py`.
