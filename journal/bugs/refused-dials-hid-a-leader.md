# A coordinator whose dials were refused lost its leader several times a second

**Found** by an independent test of the core, by a model, and then shown in the simulation: up to 195 changes of state in 20 s.

**Cause.** Two refused connections counted as proof that the peer's process had ended, and its next heartbeat revived it. Behind a firewall that rejects one direction, both alternate without end.

**Fix.** A heartbeat of the same process after such refusals shows that only the peer can open connections, as dropped dials already did. Refusals then prove nothing until a dial succeeds or the peer falls silent.

**Cost.** Behind such a firewall, a crash is noticed after the failure timeout of 2 s instead of at once.

**Test.** `test_followers_whose_dials_are_refused_keep_their_leader_until_it_stops`.
