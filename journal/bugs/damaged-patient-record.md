# A damaged patient record let an import move patients

**Found by** an independent test of a site's files, by a model. One flipped bit in `patient-splits-JOB_ID.msgpack` under a running daemon, and
then an import with another test fraction, took 400 patients to an epsilon of up to 9.9 in a job of 8.

**Cause.** For a new import, `bind_patients` dropped the record in memory and read the file, which counted as none. The evidence that should then
have refused the import came from the start of the session, which was older than the job.

**Fix.** The record in memory takes precedence over the file. After a restart the log's evidence is fresh, but lacks a round that is still open. So if
neither a record nor the log traces the ledger's charges, every split is charged the highest one. A refusal there would have ended the job at a site that
only lost `data/` before its first round.

**Cost.** Such a site has one or two rounds' budget less in its evaluations and its test.

**Tests.** `test_running_site_remembers_the_patients_of_a_record_that_is_no_longer_intact` and `test_charges_that_neither_a_record_nor_the_log_traces_count_for_every_split`.
`tests/simulation/site_records.py` finds the bug in 5 of 8 seeds on 0.5.0, as a patient's cost above the ledger's.
