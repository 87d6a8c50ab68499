# A command after the loss of `site.toml` changed other settings

**Found by** an independent check of the sites' settings, by a model, and a second case while that was reproduced.

- A command that wrote a new `site.toml` dated the data sets and trainers of the lost one as removed. A restored bundle then lost them too, by the copies of those removals.
- `site set` of a key that is not dated, such as `training_workers` or the proxy, wrote a file without the restrictions. The daemon took it for an edit, and permitted a removed default trainer again.

**Cause.** The new file was compared with the decisions like one that the administrator had edited.

**Fix.** Every command that creates the file starts from the dated restrictions. It marks the permitted data sets and trainers that it lacks as lost, and their absence is then no removal. They can be removed again once they have returned.
A file that the administrator writes by hand is still an edit.

**Tests.** `test_lost_settings_file_undoes_no_removal_and_adds_none`, whose earlier form had expected the false removal, and `test_data_set_that_has_returned_with_the_settings_file_can_be_removed`.
