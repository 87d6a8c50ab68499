# `site sent` omitted some saved rounds

An independent test of the hospital as a client, by a model, missed 8 `saved` rows in three runs with overlapping rounds, restarts and full disks. No sent update was
unrecorded. Reading the code gave three causes:

- After a restart, the site remembered only its last upload. It now reads its recent ones from the end of the record.
- A row that could not be written was dropped. It is now written with the next message that finds room.
- A `Welcome` with a snapshot named only the last saved round that lists the site. If two overlapping rounds were saved while the site was down, the first had no row.
  The log's state and the `Welcome` now have each hospital's last three, which is as many as can be active at once.

Tests: `test_every_round_that_was_saved_while_the_site_was_down_is_recorded`, `test_welcome_names_as_many_saved_rounds_as_can_overlap`,
`test_saved_round_is_recorded_after_a_restart_during_overlapping_rounds` and `test_saved_round_is_recorded_once_the_disk_has_room`.

## After a refusal, or with an old bundle

Later checks, by models, found two more cases.

- Only the acceptance of a subscription named the last saved rounds, and a site that refuses the job gets none. The acceptance of a session now has them as advisory values, for the jobs without a subscription.
- An old bundle lacks the rows of its later uploads, and a `saved` row needed one. A saved round between the record's end and the process's first upload now gets its row without one.

That covers each job's last three rounds, and those that the site replays. The others [come from the data sets](restored-record-looked-complete.md).

Tests: `tests/hospital/test_sent_outcomes.py`.
