# A recovery undid a lowered epsilon

**Found by** an independent test of the admitted weaknesses, by a model. After `job update` to epsilon 4, a restore and `padsum recover`, hospitals spent 7.91.

**Cause.** A hospital accepted any signed revision of a job.

**Fix.** The ledger keeps each job's highest revision and the digest of its statement, stored before any upload under it. The digest matters because an update after a recovery can reuse a number.
`recover` names the lost revision, `job resume` refuses while too many hospitals are ahead, and `job update` skips the lost numbers. Lying coordinators cannot replay a revision either,
but can still withhold one that a hospital has never seen.

Hospitals could have handed the lost statement back. That would contradict what `recover` has listed as lost, so the operator repeats the update.

**Cost.** One more command after such a recovery. An earlier release drops the revisions when it writes the ledger.

**Tests.** `test_revision_never_goes_back_even_after_a_crash`, `tests/cluster/test_spent_budget.py`.
