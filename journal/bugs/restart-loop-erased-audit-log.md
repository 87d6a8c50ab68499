# A restart loop erased a node's audit log

An independent test of the monitoring, by a model, restarted a hospital that failed at its start 64 times. Every process began a new file,
and the log kept 64 files whatever their size, so all earlier events were deleted.

The log is now limited by its size, 2 GiB. A new process continues the last file if that is below 1 MiB, ends with a whole line and is not
locked by another writer; otherwise a loop would leave 43,000 files a day. Continuing larger files was rejected, because
`audit_retention_days` deletes whole files. The format is unchanged. Tests: `tests/audit/test_log.py`.
