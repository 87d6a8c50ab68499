# A route fault hides a failed etcd member from a rolling restart (open)

**Found** by an independent test of [the restart's health checks](rolling-restart-health-checks.md), by a model. Hospitals could not reach a follower whose etcd member was paused.
`padsum restart` went ahead, and no round was saved for 20 s.

**Cause.** `find_fault` returns only the most harmful fault, and the restart reads no other.

**Open.** No fix was tried. The status would have to report the etcd member separately.

**Test.** The expected failure `test_route_fault_does_not_hide_a_failed_etcd_member`.
