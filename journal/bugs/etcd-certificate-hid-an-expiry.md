# etcd's certificate hid that its coordinator's was expiring

**Found by** an independent test of the operator's tools, by a model. After a rotation, `certificate list` showed coordinators with read-only bundles as renewed, with 10 days left.

**Cause.** With a read-only bundle, only etcd gets a copy of its new certificate. That has the coordinator's name, and every handshake was recorded by name.

**Fix.** Handshakes with etcd are not recorded.

**Test.** `test_coordinator_does_not_take_its_etcd_certificate_for_its_own`.
