# A `site resume` that had failed took effect at the next start

An independent test of durability, by a model, made one fsync of the bundle's directory fail. The command exited with 1 and the status said
"paused", but the transaction had passed its commit point, so the daemon's next start completed it. Every command that changes a bundle
or the authority had this flaw.

A commit whose rename cannot be synced is now renamed back. If that fails too, the error says that the outcome is unknown. A failure after
a durable commit says that the change is committed, and what completes it. This costs nothing.
Test: `test_failed_resume_takes_effect_only_if_its_error_says_so`.
