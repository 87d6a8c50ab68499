# An installation under a running hospital spoils a test round (open)

**Found by** an independent test of the upgrade from 0.5.0, by a model. The package's files were replaced under 11 running hospitals, and their job then reached its test round.
All sent only noise, after an `ImportError`, and the status stayed healthy. With a restart right after the installation, none failed.

**Cause.** A hospital imports `learning.final.fitting` at its first test round, because SciPy would slow its start. The new file then meets the old modules in memory.
A plug-in's process also starts from the installed files.

**Not fixed.** The failing process is the earlier release's, so only files that suit both releases would help it. For later upgrades, an early import would cover the test round, but no plug-in. It was not tried.
The upgrade steps now say to stop the hospital first.

**Test.** `test_hospital_has_loaded_the_code_of_a_test_round_at_its_start` is an expected failure.
