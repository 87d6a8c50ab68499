# A new leader ignored the interval

**Found** by independent tests of the rounds and of the replication, by models. Three handovers within a minute gave three rounds at an interval of 180 s.

**Cause.** The time of the last opening was only in the leader's memory.

**Fix.** A leader counts the interval from the time in the last saved round's entry, or from its own start if it saves an inherited round. An entry from the future counts as new
if it is less than an interval ahead, because a handover follows a round at once and clocks differ. Beyond that it is ignored, or it would delay every later leader.
The memory that leaders pass on was rejected, since it is up to 2 s old and no restart of all coordinators keeps it.

**Cost.** The first round of a new leader is later than its predecessor's would have been, by the duration of the last round. A clock that is off by more than the interval still opens one round early.

**Tests.** `test_change_of_leader_keeps_the_interval_unless_its_clock_is_far_behind`, `test_inherited_round_is_followed_by_the_interval`.
