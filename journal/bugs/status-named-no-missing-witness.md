# The status did not name the hospitals that a save awaited

**Found** by an [independent check](../decisions/check-of-the-save-quorum.md) of the save quorum, by a model.

**Symptom.** Of 11 hospitals with four hubs, two got a full disk after their upload. The round waited for one more witness, and the documented remedy was to repair the disks.
The status showed `11 ready` and named no hospital. A hung disk looked the same after 9 s.

**Cause.** A hospital reports its disk when it cannot record what it sends. One without pads sends nothing more in a closed round, and no further round opens.

**Fix.** The wait's reason names the connected members that have not acknowledged the close. The same case on real processes then named both.

**Test.** `test_status_names_the_connected_hospitals_that_do_not_store_the_close` in `tests/protocol/test_close_witnesses.py`.
