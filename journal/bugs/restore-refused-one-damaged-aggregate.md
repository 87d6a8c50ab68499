# One damaged aggregate made a whole backup impossible to restore

**Found** by an independent test of the operator's tools, by a model. After a loss of all disks, `padsum restore` refused a backup with one flipped bit in an old aggregate, and named no remedy.
`padsum export` rebuilt the last model from the same backup.

**Cause.** The restore applied the rule of `padsum backup`, which can fetch a damaged file again.

**Fix.** Files that the last model does not need cost a warning that names one. For the others, the refusal names `--allow-incomplete-model`, after which `padsum recover` returns to the last
model that remains. That is no default, because another backup may be whole. Both ways resumed the rounds on real processes.

**Cost.** Until such a file is copied from elsewhere, pruned or given up by a recovery, `padsum backup` fails and names it.

**Test.** `test_backup_with_a_damaged_aggregate_can_be_restored`.
