# A rotation logged that a coordinator's bundle was in use

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** "cannot install the roster's certificates ... is in use by another process", although no other process ran and the certificates were installed.
With fsyncs of 200 ms in `etcd-tls/`, five rotations of three coordinators gave 8 such lines.

**Cause.** A coordinator installs a roster from two threads, for itself and for etcd. The second one failed at once on the bundle's lock.

**Fix.** The installation waits up to 3 s for the lock, and then finds nothing left to write. The same run gave no such line.
A lock between the threads would not cover a command, and an unbounded wait would let a suspended command keep etcd from starting.

**Test.** `tests/config/test_trust_lock.py`.
