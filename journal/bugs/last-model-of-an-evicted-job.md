# A site that was down while 33 jobs ended never got its last model

**Found by** an independent test of the admitted limits, by a model.

**How it showed.** A contributor was down when its job finished, and returned after 33 small jobs of other sites. It kept round 4 of 30, although the coordinators could export the last.

**Cause.** The leader served only the jobs in the log's state, which keeps the last 32 ended ones, up to 128 MiB.

**Fix.** The site knows from its privacy costs which ended jobs have listed it. For each that the leader does not offer, it sends a `Subscribe` with the digest of its model file, one at a time.
If that is not the last model and a saved round lists the site, the leader offers the job from its archive, and the usual subscription follows, with the usual consent. A site that has lost `data/` gets its models back in the same way.
A larger state would only have moved the limit, and would keep more models in every coordinator's memory.

**Cost.** One small request per such job after each start of a hospital, at up to four per second. The leader reads a missing model twice, one at a time. Sites ask only from cluster version 2 on, since an earlier leader answers as if nothing were missing.

**Test.** `tests/simulation/test_last_models.py`.
