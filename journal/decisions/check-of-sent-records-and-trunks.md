# An independent check of the sites' records, the encoders' keys and the trunks

A model that had written none of these changes read and ran them.

## Results

| Case | Result |
|---|---|
| An encoder's center from 0.5.0; upgrade and commit; a restore from before it, and `recover` | Three later jobs had that center, two of them after the restore. The inspected site recorded one release, under three keys |
| Two concurrent first jobs, with and without the padded key | [Fixed](../bugs/aliased-statistics-were-released-at-once.md) |
| A hung or nearly full data set, and one that is mounted late | [Fixed](../bugs/sent-copy-harmed-the-site.md) |
| A read-only data set | The daemon logs the error, and exits with 0 |
| One data set for two federations, and one for ten hospitals | Four sites that had lost their records got exactly their own rows back, and a gap. Each copy is owner-only |
| `site set` after the loss of `site.toml` | The restrictions stayed, and the data set returned with the file |
| Earlier cohorts with hubs | [Only the hubs refuse](../bugs/roster-change-hid-cohort-difference.md). A known issue again |
| Two jobs on a trunk, a start just after the hospitals', and dead links behind a trunk | Fixed: [rounds](../bugs/two-jobs-on-a-trunk-saved-no-round.md), [refusal](../bugs/first-rate-refused-a-job-on-a-trunk.md), [status](../bugs/trunk-was-named-for-dead-links.md) |

Not explained: in three runs near a trunk's limit on overloaded cores, the status said at times that its links generate no key.

## The removed and changed tests

| Test | Verdict |
|---|---|
| `test_lost_settings_file_undoes_no_removal_and_adds_none` | Stricter. It has four commands, and no longer expects the false removal |
| Calls of `begin_upload` with a job ID | The assertions are the same |
| `test_site_with_an_old_record_adds_each_saved_round_that_the_leader_names_once` | As strict, and it requires one gap |
| `test_site_with_an_old_record_adds_all_saved_rounds` | Its successor expects three of six rounds, and a gap. With `test_sent_copies.py`, that is as strict wherever a copy remains. A new expected failure covers a missing gap |
| `test_member_that_was_added_between_a_job_and_the_upgrade_changes_the_cohort` | Weaker: `test_earlier_cohorts.py` covered only holders. It now has an expected failure for the other sites |
| The rehearsal with one early hospital | It now expects the refusal, which the proof below supports |
| The two lost statistics | Stricter. With 13 sites they forbid a second sum, and with 26 they remain expected failures |
| `test_running_hospital_of_0_5_0_can_run_the_code_of_a_test_round` | Stricter. It compares the results, and not only the import |
| `test_status_names_a_trunk_that_keeps_hospitals_out_of_rounds` | The same assertion, without the mark |
| `test_trunk_without_stock_can_fill_the_buffers_of_an_accepted_round` | It compared two byte counts. Its successor needs a saved round on real processes, and also fails on a refusal, so it is stricter |

## The three proofs

**[No second statistic with few sites](repeated-statistic.md#a-spoiled-upload-or-a-site-that-is-gone): it holds.** The two histories are equal at every remaining site, and lying coordinators are within the threat model.
Ten honest sites in the second sum and ten in the difference need 20 - b. The bound of 20 + T is for the listed sites: a roster of 17 to 20 whose first list omitted some is not covered, and stays under the known issue.

**[The rehearsal's late hospital](shared-data-sets.md#after-only-one-other-id-no-rule-can-admit-the-late-hospital): it holds.** A spare bundle beside its running predecessor has the same inputs.
The documents promise that a new bundle takes over the data set's ledgers, and nowhere that a late hospital joins the first job.
The threat model does except two running copies, so a lock could admit the late one within the letter of that exception. But it would let a spare bundle spend a job's budget twice, which is refused today. That lowers the protection, and is no fix.

**[The gap when the data sets are restored too](../bugs/restored-record-looked-complete.md): it holds only until the daemon starts.** Until then the files are equal, and the lost sizes and hashes exist nowhere at the site.
Afterwards it shows only that today's log state lacks the evidence. Each round's holders are committed before its plan is sent, so the state could keep each site's last such round.
A site whose record ends earlier could then write a gap. But so would one that has crashed, or has declined that plan, and the state needs a new field. That was not built, and the known issue is restored.

## A refusal and a job's continuation

This breaks no promise. A refusal covers "this job and its revisions", which share one ID, one budget and one signature chain. A continuation has a new ID and a new budget, and an operator could start the same settings as a new job at any time.
A site that wants to decide on each job has `require_approval`. Its pause, limits and refusal of the statistic apply to the continuation too.
