# A queued job whose model was lost blocked the queue

**Found** by a design review, and shown on real processes by an independent test of the admitted limits; both by models.

**Symptom.** With a free slot, no later queued job started.

**Cause.** Only the first queued job could start, and its start was repeated without limit.

**Fix.** A job whose model has failed to load is passed by the next one. It stays queued, and starts at a free slot once it loads.

**Cost.** A passing failure can change the order of two starts.

**Tests.** `tests/coordinator/test_lost_queued_model.py`.
