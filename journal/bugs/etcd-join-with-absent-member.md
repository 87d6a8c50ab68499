# A restarted coordinator could not join etcd while another one was paused

**Found by** an independent test of durability, by a model, with five coordinators. While one was paused, or had lost its
host name, a restarted one stayed `joining`.

**Cause.** Before it starts, a new etcd member waits 20 s for a listed member that hangs, and 30 s for a name that does
not resolve. padsum ends a learner after 20 s, and never removed a silent voter.

**Fix.** Before the leader adds a learner, it removes the members of all replicas from which it has no current report. A
longer timeout was rejected, because every join would still take that long.

**Cost.** A replica that was silent at that moment joins etcd again as a learner.

**Test.** `test_learner_finds_no_member_of_an_absent_replica`.
