# A lost site.toml permitted a removed trainer

**Found by** an independent check of the fixes to the sites' decisions, by a model.

**How it showed.** The administrator removed the default trainer. `site.toml` was then lost under the daemon, and the bundle was restored from a backup. The site trained with that trainer again.

**Cause.** The daemon [dated the defaults of the missing file as an edit](old-bundle-reverted-settings.md), and so erased the removal from the copies. It also dated every data set as removed, which a restore did not undo.

**Fix.** A missing file dates nothing, and all recorded restrictions apply to the defaults.

**Cost.** Deleting `site.toml` no longer brings back the default trainer; `site add-trainer` does.

**Test.** `test_lost_settings_file_undoes_no_removal_of_a_trainer` in `tests/hospital/test_restrictions.py`.
