# A restart during a recovery forgot the accepted loss

**Found** by an independent test of recoveries, by a model. All coordinators were killed 1 s after the recovery's entry. `padsum recover` exited with 0, but the model could not be rebuilt.

**Cause.** The accepted loss is only in memory, and the command returned 5 s before the leader committed the earlier model.

**Fix.** The command waits until a leader answers a query, and repeats its request if none does.

**Cost.** A recovery that loses a model takes those 5 s. If the command is interrupted too, it must be repeated.

**Test.** `test_recovery_repeats_the_accepted_loss_after_a_restart_of_all_coordinators`.
