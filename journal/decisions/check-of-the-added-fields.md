# An independent check of the ledger's added fields

A model that had not written [the fix](../bugs/job-update-made-ledger-unreadable.md) ran unchanged programs as separate processes: 12 to 19 hospitals and 3 coordinators on five shared cores. Each trial ran once.

**Two bugs:** [a restored site took a cohort as proven](../bugs/restored-site-took-cohort-as-proven.md), and [`job list` hid an unreadable model](../bugs/job-list-hid-an-unreadable-model.md). The first is still open for a site that loses all its `.added` files.
No patient overspent, and no site lost a lowered epsilon.
The fix had also broken `test_budgets_hold[2]`, since a simulated disk's paths have no `with_name`.

| Trial | Result |
|---|---|
| Epsilon lowered from 8 to 6 to 4. One site each: one or both `.added` files deleted, both old, old ledgers beside new ones, a lost `data/`, a restored bundle, a full disk, a kill during a hung fsync, and 0.5.0 during the second update | Each had epsilon 4 and revision 2 afterwards, and had written both files again. After a restore of all coordinators, `recover` proposed epsilon 4 |
| A site with stable IDs and `lifetime_epsilon = 9`: five jobs of epsilon 8, each after an import with 100 more patients. Its daemon and imports changed between the releases; one import was into a new directory with `data/` lost, and one followed a restore of the bundle | Each job selected 100 patients, none twice. The highest epsilon was 7.27 |
| 0.5.0's daemon, `status`, `site review`, `site sent`, `job list`, `history`, `doctor`, `limits`, `export-record` and `verify`, after 0.6.0 had written pauses, a setting and a gap | All ran |
| The 14 scripts of earlier bugs of recoveries, refusals and patients' budgets | 13 passed. One failed in its setup, because its import came too late on cores that also ran the trials above. Repeated without that load, it passed |

A refusal of a lowered epsilon's earlier revision rests on `accepted`, which is in the ledger itself. `updated_budget` only informs a recovery, and the next offer restores it.
The old ledgers beside new `.added` files stand for a crash between the two writes; no kill was aimed at that moment. The code that lists `ledgers/` selects by suffix, and none matches `.added`.

## Other files before the commit

The fields of both releases' structs and their format versions were compared. `statistics.json` gets format 2, and the ledger `statistic_cost`, only in a job of model format 7. 0.5.0 ignores the new fields of `dataset.json` and of audit events. Two differences show, and neither is a bug:

| File | 0.5.0 | Why it stays |
|---|---|---|
| `sent.jsonl` with a `gap` row | Lists the same other rows, warns of one unreadable line, and exits with 0. Its daemon continues the file, and 0.6.0 shows the gap again | The row means that the list may be incomplete, and so does that warning. Each kind of row that 0.5.0 reads would claim a message or a saved round, and a blank line would hide the gap |
| `cache.sqlite` after an import | Its next import stops with "Delete it", and works after that. Its daemon trains on the data set | No node reads or writes it, and only computed features are lost. 0.5.0 would add unkeyed hashes of patient IDs again, which the format number says have been erased |

**Not tried:** a new bundle for the same hospital ID, key devices, and `assumed_budget` on real processes.
