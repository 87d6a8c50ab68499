# A file that a wrong clock had dated blocked all device key

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `seen-key-ids/` is full in its steady state. With the oldest file dated 30 days ahead, as after a write under a wrong clock, the hospital
refused all key with "more than 4194304 key IDs arrived within lifetime_s", although all other files were a day old. That would have lasted for the 30 days.

**Cause.** The oldest file's age was the difference of two wall times. By the same cause, a step forward made a running hospital forget IDs of key that was still alive.

**Fix.** A running process measures ages on the monotonic clock. At its start, a file with a future time gets the age of the next file, which was written
after it, or else the age 0.

**Test.** `tests/keys/test_seen_ids.py`.
