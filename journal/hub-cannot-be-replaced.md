# Removing too many hubs stops all rounds, and no command replaces a hub

**Found** by an independent test of the operator's tools, by a model. `member remove` says that no round can run, and the status
reports a key shortage.

**Cause.** The hubs are the hospitals with an ID below `key.hub_count`. IDs are never reused, so an added hospital is no hub.

**Open.** No fix was tried. It needs the hubs in the signed roster, and changes to the key servers' links and to the planner, which takes the
first hospitals as hubs. Refusing the removal was rejected, because a compromised hub must be removable. A hub that stays a member
gets a new key with `member replace-key`.

**Test.** `test_added_hospital_can_replace_a_removed_hub`, an expected failure.
