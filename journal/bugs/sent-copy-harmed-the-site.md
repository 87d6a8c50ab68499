# The copy of the sent record cost a site its last model, its next job, and its totals

**Found by** an independent check of the sites' records and the trunks, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| With a hung data set, two of three SIGTERMs stored neither the last model, which was up to 9 s old, nor the ledger | The last copy ran on the event loop, before the other tasks' cleanup | It is the daemon's last step. Three of three stored both |
| On a volume with 32 KB free, the copy took the rest within one job, and the site sent no update in the next | The ledger's copy in the data set could not be written | The copy leaves 64 MB free, and catches up later. The site sent all six updates |
| In a test, a data set was mounted after a restored bundle had run. Then the totals had 3 of 5 updates | The last restored row's totals replaced the current ones. A saved round could also get two rows, with two times | The gap row has a recount of all rows, and a saved round is restored only if it has no row |

The first two were shown on real processes.

**Cost.** A volume with less than 64 MB free gets no further rows, and the log says so. A hung data set still delays the copies in the others.

**Tests.** `test_shutdown_copies_the_sent_record_after_the_bundles_own_files`, `test_copy_leaves_space_for_the_ledger_and_catches_up_later` and `test_late_copy_adds_to_the_totals_and_repeats_no_saved_round`.
