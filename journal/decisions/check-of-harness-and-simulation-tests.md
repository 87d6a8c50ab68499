# Check of two changed harnesses, and of changed simulation tests

An independent check by a model, at c2079c12. Each run was made once, on three shared cores. No limit, seed or fault of an existing simulation test has changed.

## [The two harnesses](../bugs/two-test-harnesses-failed-under-load.md)

| Test | Verdict | The stated cause |
|---|---|---|
| The rolling upgrade | As strict, and it passes. The assertions are the same, and the wait now needs an upload of the new process. The old wait sometimes let several hospitals be down at once, which a test of one node at a time must not | It agrees with the code: an active round has a higher ID than the saved one, and can list the stopped process. The failure was not reproduced |
| `Relay.run_round` | As strict: it still compares both ends' pads and key IDs in both directions | Confirmed. A pad was drawn under 3 s before the first draw's 25 s ended, and fetched 4 s later. With the ID 1 again its copy was gone, and with a new ID it was there |

## Simulation tests

| Change | Planted bug | Result |
|---|---|---|
| 09387eea, `test_closed_round_awaits_holders_that_store_its_entry_unless_they_hang` | The heartbeats do not report the entry's write | The case with 3.8 s fails |
| | They report a hung write without a limit; or `ENTRY_WRITE_TIMEOUT_S` is 10,000 | The hung case fails, with 29.4 s against the unchanged 15 s |
| 013b4db5, new cases of `test_holder_stores_the_closed_round_before_it_responds` | `CloseStored` precedes the write | Both new cases fail |
| | `Response` precedes the write | Both old cases fail |
| e42d33b6, a new test in `test_read_faults.py` | The commit's source is reverted | Both new cases fail, and so does one case of the unchanged `test_rounds_do_not_wait_for_the_reads_of_one_disk` |
| 3e75e673; `test_unstable_sites.py` is unchanged | The commit's source is reverted | `test_leader_counts_a_site_that_keeps_reconnecting_as_reachable` fails, so the fix passes it, and not another trace |
| 70c3c73d, `DiskPath.with_name` | None | It only adds a method of `Path` |

Only 09387eea replaces an assertion. The old hung case demanded a second close while every hospital's disk hung. That round could only lose key and privacy budget, so the test was wrong.
The new one times the first round's end and all hospitals' reports, which took 9.0 s. It no longer shows that another round follows. A trial did: with a hang of 60 s, a round was saved 52 s after the lost one's close.
