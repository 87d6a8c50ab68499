# A test of `doctor` hid the warnings of later tests

**Found by** a run of several test modules, by a model. `test_invalid_reply_is_logged_without_key` failed whenever `test_doctor.py` had run before it in the same process.

**Cause.** The command sets the level of the `padsum` logger to ERROR, and the test calls it in its own process. The product is not affected.

**Fix.** The fixture `restored_log_level` restores the level after each test.

**Test.** `pytest tests/operations/test_doctor.py tests/keys/test_standard.py` had five failures, and now has none.
