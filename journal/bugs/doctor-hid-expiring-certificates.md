# `doctor` at the authority hid the sites' expiring certificates

**Found by** an independent test of the monitoring, by a model. After `certificate renew` and `doctor` at the authority,
the status was healthy, although no site had installed its renewal.

**Cause.** Coordinators report the certificate of each member's latest handshake, and `doctor` connected with the
authority's renewed copies of the bundles.

**Fix.** `doctor` makes no connection with a renewed bundle beside the authority from which no daemon has run, unless the
federation is on loopback, and says so. Ignoring all probes at the coordinators was rejected, because
`certificate install` reports a renewal with one.

**Test.** `test_renewed_copy_at_the_authority_is_not_shown_to_the_coordinators`.
