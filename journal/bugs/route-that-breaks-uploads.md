# A route that broke only uploads stopped all rounds

**Found** by an independent test of the replication, by a model. A proxy closed each connection to the leader that carried a large message. No round was saved until
`padsum handover`, although the routes through both followers worked.

**Cause.** Beacons and probes passed, so the route counted as working, and each hospital returned to it. Since the [previous fix](broken-uploads-moved-the-leadership.md)
no handover follows either, rightly: the leader cannot tell its own route from the sites' lines.

**Fix.** The hospital decides, since it can compare. A route that ends three times in a row during an upload or a catch-up is avoided for a minute, and twice as long each time,
while another one leads to the same leader. Only a saved round that lists the hospital clears the count. My first version let any round's end clear it, which misses a route that
stalls at large packets and still delivers the Abandon.

**Cost.** Each return to a route that is still broken costs one more attempt. A stalled route takes three session timeouts, about 100 s, to be left.

**Tests.** `test_rounds_go_on_if_only_the_route_to_the_leader_breaks_uploads`, `test_site_leaves_a_route_that_stalls_at_its_uploads`. The second first stalled all sites,
and passed without the fix.
