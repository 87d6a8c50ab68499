# An independent check of the turns on a trunk, the bundle's lock and smaller fixes

A model that had written none of these changes read them, and ran them on real processes. The cores were overloaded, and most cases ran once.

## Jobs on devices

Twelve hospitals had key that is usable for 21 s, and a trunk of 40 KB/s. No history had a violation.

| Case | Result |
|---|---|
| `shared_capacity` with `key.standard_only`, 40 hospitals | The paced job was on time in 8 of 8 intervals. The others saved 37 and 41 rounds |
| Four unpaced jobs, 170 s, with an unplanned loss of the leader | 2, 1, 4 and 14 rounds |
| Three paced jobs that need about 75% of the trunk, twice | 11 of 12 intervals were on time in each run |
| Paced jobs at 10 s and 60 s beside two large unpaced ones, and a killed leader | 21 of 24 and 4 of 4 intervals. The unpaced jobs saved 4 and 2 rounds in 240 s |
| Three jobs under a site limit of 20 KB/s, 170 s, twice | 4, 4 and 3 rounds. In the run whose processes stalled, 0, 1 and 2, which is [fixed](../bugs/early-replacement-starved-a-link.md) |
| The graph scheme | Three small jobs ran. Large ones [saved no round](../bugs/graph-round-buffered-both-directions.md), which is fixed |
| "generate no key" near the limit | [Fixed](../bugs/status-repeated-an-old-shortage.md). It still appears before the first rates, and appeared in single samples of three runs, whose cause was not traced |
| A job that starts with the links | [It can be refused](../bugs/first-rate-refused-a-job-on-a-trunk.md), which is a known issue |

## The other changes

| Case | Result |
|---|---|
| A rotation and a hospital's restart, while `site pause` is suspended before its commit | The daemon starts and is ready. It logs that it cannot install the certificates, and installs them once the command continues |
| A start while such a command is suspended after its commit | The daemon waits without a message, as before, and connects once the command continues |
| That rotation at three coordinators | None logged a bundle in use, or an error of TLS |
| Two SIGTERMs, and then an old `sent.jsonl` | The copy equalled the record each time. The restore gave all rows, one gap and the same totals |
| Operators of 0.5.0 and 0.6.0, with leaders of both | `status`, its JSON and `job list` work in all four pairs |
| Aliased statistic keys, `recover`'s warning, the cancelled handshake | Only read. Nothing was found |

## The removed and changed tests

| Test | Verdict |
|---|---|
| `test_shutdown_completes_the_copy` | Its successor checked only the order of the calls, which is weaker. `test_shutdown_completes_the_copy_of_the_sent_record` compares the bytes again, through the daemon |
| `test_devices_fill_their_buffers_for_a_round_near_the_limit_of_a_trunk` | As strict for one job. Each of two jobs has one round, so their total needs both |
| `test_only_one_of_several_first_jobs_attempts_the_release_and_the_others_await_it` | Stricter: the same assertions, also with an alias |
| `test_loss_of_a_job_warns_of_the_feature_statistic_since_its_backbone_is_unknown` | One assertion is reversed, rightly: the old one expected the bug. A new test covers the absence of the warning |
| `test_cohort_has_the_members_that_the_site_had_seen_at_the_job` | The same cases and assertion. The two new expected failures mark only their last assertion |
