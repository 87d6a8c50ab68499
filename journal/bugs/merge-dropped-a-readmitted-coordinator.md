# A merge of rosters dropped a coordinator that had been admitted again

**Found** by a model's reading of the [merge](forked-rosters.md), and then shown with two copies of the authority. One was taken after a coordinator's removal and before its `replace-key`.

**Cause.** The merge kept only the coordinators that both rosters list, so it applied that removal a second time.

**Fix.** A coordinator stays if the cluster's roster lists it and knows each of the copy's removals of it. A removal by 0.3.0 or earlier has no record, and still prevails.

**Test.** `test_merge_keeps_a_coordinator_that_was_admitted_again_after_the_copy`.
