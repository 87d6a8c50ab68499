# One damaged file excluded a hospital, or hid all of its jobs

An independent test of durability, by a model, flipped a bit in `version.msgpack`. Round 275 became 33043, and the hospital refused every
leader as a rollback. A test of the hospital as a client damaged one model file, and `job list` and `export --job` failed for all jobs.

`version.msgpack`, `status.json` and each line of `sent.jsonl` now have a checksum, where earlier releases ignore it. A damaged version counts
as an empty disk, a damaged status is derived again, and `site sent` reports a damaged line. `job list` leaves a damaged model out and names
its file. The roster has a signature and each model a digest. The cost is 11 bytes per line of `sent.jsonl`.

Tests: `test_flipped_bit_changes_no_version`, `test_flipped_bit_changes_no_stored_job`, `test_flipped_bit_changes_no_record` and
`test_damaged_model_hides_no_other_job`.
