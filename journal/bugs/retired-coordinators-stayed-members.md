# Retired coordinators were still listed, and crashed `replace-key`

**Found** by an independent test of the servers' tools, by a model. After `resize-coordinators 3`, `member list` showed five, and `member replace-key coordinator-3` ended in an `IndexError`.

**Cause.** The roster keeps a retired coordinator's endpoint, and the authority its certificates. Both commands took those for membership.

**Fix.** Both ask `Roster.is_retired`.

**Test.** `tests/operations/test_retired_coordinators.py`.
