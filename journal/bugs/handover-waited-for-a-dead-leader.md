# `padsum handover` waited 120 s for a leader that had lost power

**Found** by an independent test, by a model.

**Cause.** The request lasts as long as the active rounds, so its only limit was 120 s without a byte. A machine without power resets no connection.

**Fix.** The command also polls all coordinators, and returns once another one leads and the former leader does not answer. If that is not the one of `--to`, it says so and fails.

**Test.** `tests/operations/test_handover.py`.
