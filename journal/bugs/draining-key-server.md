# A stopping key server kept overdue copies, and its limit on copies could be exceeded

**Found** by an independent test of the key sources, by a model. A server with one overdue copy took 61 s to stop, its standard
`status` call still showed stock, and 11 concurrent draws left twice the allowed copies.

**Cause.** Overdue copies were voided only by the main loop, which had ended. Only the batch calls knew of the drain. The capacity
was checked before the key's generation in a thread, and taken after it.

**Fix.** The drain voids overdue copies, both interfaces report no stock, and one hospital's draws run one at a time. Checking the
capacity again afterwards was rejected, because it destroys key that has left the pool.

**Cost.** Large draws of one hospital for overlapping rounds no longer run in parallel.

**Test.** `test_stopping_server_voids_overdue_copies_and_shows_no_stock_in_its_status`,
`test_concurrent_draws_stay_within_the_limit_on_copies`.
