# A recovery hid spent budget and reused job numbers

Since 0.5.0, [the log holds the costs, and a recovery ends the job](../decisions/privacy-costs.md).

**Found by** a model that read the documents for admitted weaknesses. After `padsum recover`, the status and the report omitted the lost rounds, and the next job took a lost job's number.

**Cause.** Both came from the log alone.

**Fix.** Each hospital's status has its ledger's costs for the job, its highest revision and its highest job number. Once a recovery has been forced, the leader raises the job's costs to them: in the status, in the costs that
the next job signs, and in the model of the next job change. `job start` skips the reported numbers.

An independent check of the spent epsilon, by a model, found two gaps. A hospital whose disk was already empty reported no cost and was believed, so every hospital is now charged the whole increase. A lost job was forgotten at the next empty disk, so
hospitals also report the jobs that the current statement lacks, and the next job signed their costs if two agreed. That left [more gaps](costs-lost-with-a-ledger.md), so the leader now commits the reported costs by itself.

**Cost.** About 70 bytes per status message. After a recovery, a faulty hospital can overstate the job's cost up to its budget, and skip up to 1,000 job numbers. A job that had finished before the recovery keeps the report of its last surviving version.

**Tests.** `tests/cluster/test_spent_budget.py`, `tests/cluster/test_recovery.py`, `tests/learning/privacy/test_lost_costs.py`.
