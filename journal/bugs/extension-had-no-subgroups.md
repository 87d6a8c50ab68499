# Subgroups that an extension added had no results

**Found by** an independent test of studies, by a model.

**Cause.** If the best version is already tested, an extended job trains in place of its final rounds, since a second test has little weight. So nothing measured the new groups.

**Fix.** In model format 7, the last round is then a test of that version, at its earlier thresholds. Only its groups are kept, so the other figures stay as they were. It is charged like any repeated test.

**Cost.** One training round. The groups have a third of a first test's weight, and the report lists the first test's participants.

**Test.** `test_extension_tests_new_subgroups_on_the_tested_version_and_keeps_its_other_results`.
