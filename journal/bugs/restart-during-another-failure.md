# A requested restart went ahead although another coordinator had just failed

**Found** by an independent test of the operator's tools, by a model, which once saw a follower restart while the leader was cut off.

**Cause.** `padsum restart` checks all coordinators before its request, and the drain that follows can take a minute. With one voter absent and another restarted, the log cannot be proven complete, so the rounds waited for the absent one.

**Fix.** After its drain, a coordinator waits for a leader, and until every other voter has reported again or is excluded, for at most 75 s. SIGTERM does not wait, since the supervisor would kill the process.

**Cost.** A restart takes one more report interval.

**Test.** `test_requested_restart_waits_until_a_voter_that_has_just_failed_is_excluded`.

Two more faults of the same steps were found by reading, by models, and not tried on real processes. A leader's restart waited only 60 s for its rounds, as after SIGTERM, and so could lose a longer one: `padsum restart` now
hands the leadership over first, which waits up to 600 s. And the waits after SIGTERM added up to 110 s, more than a supervisor's 90 s: they now end after 80 s in all.
