# Check of the later fixes to calibration, Flower schedules, exports and imports

By a model that did not write the change. It covers `77686a01`, `96244c1b`, `218d12c3`, `d8a12e0f`, `7428d369`, `db6e6712` and the tests of `d8d45466`.

**Regressions against 0.5.0,** each with a test that failed before its fix: [a lost calibration](../bugs/noise-removed-a-calibration.md), [a Flower loop's values](../bugs/flower-loop-values-were-lost.md)
and [a table's code meanings](../bugs/code-meaning-excluded-frontal-images.md). The first and the last have an open part.

**Figures.** On the final grid, with 200 sums each, the sensitive threshold's mean sensitivity is 0.941, 0.952, 0.941 and 0.942 for normal, subtle, skewed and sigmoid scores. It reaches 0.9 in 96%, 92%, 94% and 84% of them,
and has 0.904 to 0.909 without noise. The specificity is 0.46 for logits near 0, 0.38 near -7 and 0.31 near -12. So the manual and [the decision](calibration.md) hold for one label and 40 hospitals, which the manual now says.

**Imports.** 22 small imports ran under both releases: indicator columns, CheXpert's and MIMIC-CXR's columns, deflated, implicit and compressed DICOM, ages, and second columns with several rows per image.
The other differences were intended, or came from a table that contradicts another source. With 0 in both `frontal` and `lateral`, `--assume-view lateral` still declares the image lateral, as in 0.5.0.

**Only read, with the tests of the first two run:** the refusal of an export's job, the refusal of a translated source, and the verification after an exception. No fault was found. Nothing here ran on a live federation.

**Changed tests.** Both of `d8d45466` are as strict as before. The health reply is still compared whole, and has `cluster_version` because that now differs from its omitted default.
The resizing tests' replicas get `deferred_entry_count=0`, so that the saved index alone still decides. The mixed releases' test still needs exit code 0.
In `test_later_round_has_only_its_own_configuration_records`, this check gave the mock the new field, and left the assertion.
