# An edit reached a running Flower job

**Found by** an independent test of the clients and connectors, by a model, on 12 hospitals.

**How it showed.** A client imported a module inside `fit`. An edit of that module after round 3 applied from round 5 of the same job.

**Cause and fix.** Each call runs in a fork, whose pinned sources ended with it. A successful call now returns them to the worker. A module that only failed calls have imported can still be repaired.

**Test.** `tests/learning/plugins/test_module_cache.py`.
