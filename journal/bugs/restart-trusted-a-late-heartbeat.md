# A requested restart took a late heartbeat for a sign of life

**Found** by a model that read the code after `test_requested_restart_waits_until_a_voter_that_has_just_failed_is_excluded` had failed once on a busy machine.
The output of that failure was not examined, and 20 runs on one busy core did not repeat it, so this is its likely cause, not a proven one.

**Symptom.** A coordinator restarted although a voter had just failed and was not yet excluded. The remaining two could not prove their log complete, and waited for that voter.

**Cause.** The restart waited until `heard_at` of each voter was after the drain. A heartbeat that was sent earlier sets that time too, and each stall of the event loop advances it without any message.

**Fix.** It waits for the reply to a heartbeat call that started after the drain.

**Cost.** One round trip. A voter that cannot be dialed delays the restart by its timeout of 75 s.

**Test.** The same test with `has_late_heartbeats`, which failed before.
