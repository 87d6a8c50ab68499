# An old bundle reverted the site's stricter settings

**Found by** an independent test of the sites' decisions, by a model.

**How it showed.** The administrator turned on `require_approval`, raised `min_cohort_size`, or removed a data set or a trainer. After a restore of the bundle, the site trained again without them.

**Cause.** [Refusals had copies](old-bundle-forgot-refusals.md), and `site.toml` had none.

**Fix.** Each data set, each trainer, `require_approval` and each value of `min_cohort_size` is a dated subject in `decisions.json`, so the existing copies carry them. A copy that is later than the bundle's decision applies at once,
and the daemon or the next command writes it back into `site.toml`. The daemon dates an edit of that file within 2 s. It dates an edited permission just after the bundle's last decision, since the file may be from a backup and the log's copy may not have arrived yet.

| Option | Verdict |
|---|---|
| The file's modification time | `cp -r` gives a restored file a new one. |
| One dated value per key | `add-dataset` on a restored bundle, before its first session, would replace the whole list and bring back a removed data set. |
| A file that differs from the bundle's record wins over the copies | A backup between an edit and its record would look like a new edit. |
| **One subject per item, and a later copy always wins** | Chosen. It needs no new field, and a copy still permits nothing. |

**Cost.** About 45 bytes per restriction in the log, where coordinators can read `min_cohort_size`. Names are hashed. Writing a setting back drops the comments of `site.toml`, as `site set` does.

**Tests.** `tests/hospital/test_restrictions.py`: commands and edits, through a data set's copy and the log's, with a backup from before and after the dating.

**What remains.** An edit that neither a daemon nor a command has read, and a restore of `site.toml` alone, which is the same as an edit.
