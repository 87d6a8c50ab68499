# `--patient-pattern` with two groups took the last

**Found** by an independent test of the clients, by a model. `person(\d+)_(\d+)` made each image its own patient.

**Cause.** The last matched group served patterns with alternatives.

**Fix.** A match in which an earlier group has also captured something is an error.

**Cost.** None.

**Test.** `test_patient_pattern_with_two_captured_parts_is_refused` in `tests/datasets/test_misread_input.py`.
