# A route fault hid a failed etcd member from a rolling restart

**Found** by an independent test of [the restart's health checks](rolling-restart-health-checks.md), by a model. Hospitals could not reach a follower whose etcd member was paused.
`padsum restart` went ahead, and no round was saved for 20 s.

**Cause.** A replica reported only its most harmful fault.

**Fix.** `find_faults` yields all, and the status lists them.

**Test.** `test_route_fault_hides_no_other_fault_from_a_rolling_restart`.
