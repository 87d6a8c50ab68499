# The commit of a cluster version trusted a former leader's report

**Found by** an independent test of the upgrade from 0.5.0, by a model. Two hospitals ran the new release, the leader changed, and they returned to 0.5.0, as they would from a disk image.
`cluster-version` listed them as upgraded, and `--commit` cut them off without `--leave-behind`, which stopped the rounds.

**Cause.** The command took the highest version that any coordinator had heard, on the assumption that no node goes back. Only the leader hears a hospital's version, and a former leader keeps it.

**Fix.** The leader's report decides. The others count only for a node that it has not heard, since the lowest of all would never forget the time before the upgrade.

**Test.** `test_leader_knows_the_current_release_of_a_hospital`.
