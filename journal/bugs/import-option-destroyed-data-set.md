# A mistyped option of `api.import_data` destroyed the previous data set

An independent test of the researcher's tools, by a model, passed `vote="Majority"`. Only the command line checked such values, so the
import installed a manifest that nothing could read, and even a correct import then refused the directory.

`SourceOptions` now checks its choices and flags for every caller, and the writer decodes a manifest before it installs one. This costs nothing.
Tests: `test_mistyped_option_leaves_the_previous_data_set` and `test_unreadable_manifest_is_never_installed`.
