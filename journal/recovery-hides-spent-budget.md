# A recovery hid spent budget and reused job numbers

**Found by** a model that read the documents for admitted weaknesses. After `padsum recover`, the status and the report omitted the lost rounds, and the next job took a lost job's number.

**Cause.** Both came from the log alone.

**Fix.** Each hospital's status has its ledger's costs for the job, its highest revision and its highest job number. Once a recovery has been forced, the leader raises the job's costs to them: in the status, in the costs that
the next job signs, and in the model of the next job change. A hospital that is not connected then is charged the whole increase. `job start` skips the reported numbers.

**Cost.** About 70 bytes per status message. A faulty hospital can overstate the shown epsilon after a recovery, and skip up to 1,000 job numbers. A job that had finished before the recovery keeps the report of its last surviving version.

**Tests.** `tests/cluster/test_spent_budget.py`, `tests/cluster/test_recovery.py`, `test_lost_rounds_that_ledgers_report_are_restored_for_present_and_absent_hospitals`.
