# A revoked operator had full access after a restore

**Found by** an independent test of untried leads, by a model. Two coordinators were restored from a backup older than
the revocation. The revoked key exported a model and ran `padsum recover`, which discarded 21 saved rounds. A coordinator
that was merely down during the revocation served that key's backup.

**Cause.** Hospitals offered their newer roster only in reply to a leader's `Welcome`, and here nobody led.

**Fix.** A beacon names the lowest roster version of the aggregator and its coordinators. A hospital without a session
replies with a newer roster, once per connection and version. Coordinators pass it to each other. That alone leaves a
race after each start, so a coordinator delays every operator's request, except for the status and the roster, until
`min_participants` hospitals have been connected for 0.5 s, or for 8 s. `member remove` names the coordinators that it
has not reached.

A model's test of this fix then cut a follower off from its peers only. The hospitals had sessions with the leader and
offered nothing, so the follower served the revoked operator for minutes. A hospital with a session now offers its roster
too, once a server has lagged for 1 s (`tests/hospital/test_roster_exchange.py`).

The same exchange covers a removed *coordinator* that still runs. On real processes, two coordinators restored from
a backup before its removal never listed it as reachable while the hospitals ran. With a later backup, that held without them.

**What remains.** A restored coordinator that reaches no hospital and no other server cannot know of the revocation.
Refusing to serve it would also lock out the valid operator, in the one situation where that operator is needed.
The second test below has this case as an expected failure.

**Cost.** Up to 8 s for a command right after a coordinator's start.

**Tests.** `test_coordinator_that_missed_a_revocation_learns_it_from_the_hospitals`,
`test_request_after_a_start_waits_for_the_rosters_of_the_hospitals`.
