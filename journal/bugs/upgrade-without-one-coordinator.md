# The upgrade's job update was refused while a coordinator was down

**Found** by an independent test of the operator's tools, by a model. The error waited for hospitals that were running, and named only `padsum recover`.

**Cause.** A log that restarts without an excluded coordinator is in doubt until hospitals confirm it. Those of an earlier release cannot connect, and the steps upgraded them last.

**Fix.** In that case the sites go before `job update`, and the message asks for hospitals of this release. The wait itself is unchanged, since it protects against old disks.
A coordinator that was not excluded before the stop must still return or be replaced, or the operator recovers.

**Cost.** None: a round needs at least as many sites as the confirmation.

**Test.** `test_upgraded_sites_confirm_the_log_while_a_coordinator_is_down`.
