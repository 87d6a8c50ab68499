# `site confirm-ledger` as root kept the daemon from starting

**Found** by an independent test of a site's commands, by a model. All three copies of the ledger became root's owner-only files.

**Cause.** The other site commands write through a transaction, which acts as the bundle's owner. This one wrote through the ledger.

**Fix.** The whole command acts as that owner.

**Test.** `tests/hospital/test_ledger_owner.py`.
