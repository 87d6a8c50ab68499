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

**Without any other node,** a coordinator cannot know of the revocation, and the revoked key could still run `recover`. That request
now needs a connected hospital, whose offer is awaited for 0.5 s, or the authority's signature of the operator's key. The command adds
the signature by itself if the authority's directory is beside the bundle, and its roster does not revoke the key.

**What remains.** Such a coordinator still answers the revoked key's other requests. It has received exactly the bytes of a
federation without the revocation, so it could refuse that key only by refusing every operator who lacks the authority's key. That
would end exports and backups during an outage. What it can show was committed before the revocation, so that operator could already
read it. With a leader, which takes a majority of old disks, the key can also stop the job or prune that old log.
The second test below has this case as an expected failure.

**Cost.** Up to 8 s for a command right after a coordinator's start. While all hospitals are down, `recover` needs the authority.

**Tests.** `test_coordinator_that_missed_a_revocation_learns_it_from_the_hospitals`,
`test_request_after_a_start_waits_for_the_rosters_of_the_hospitals`, `test_forced_recovery_needs_a_hospital_or_the_authority`.
