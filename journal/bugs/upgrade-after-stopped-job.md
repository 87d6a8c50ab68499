# After an upgrade whose last job was stopped, no hospital connected

An independent test of upgrades, by a model, ran `padsum job stop` under 0.4.0 and then upgraded. Every hospital refused the leader's
session as malformed, the status was healthy, and the next job saved no round.

Entries of releases up to 0.4.0 have no job ID. The upgrade's stop gives the job its ID, but a job that was already stopped got no
entry, and stayed in the log's state under the empty ID. The leader sent that in `SessionAccepted`, which fails the pattern of a job ID.

Filtering that one field would not do: `JobOffer` and `JobRemoved` carry the ID too, and an absent site could not get the last model.
The first leader now commits the naming entry for a stopped job as well, also in a log that 0.5.0 has already migrated. So the leader
serves no job without an ID, and `JobControl` no longer needs its lookup for one. The job's costs are final, and are committed first,
because a crash between the two entries would otherwise make the stop look like an upgrade's, and leave them open.

The cost is one entry. Test: `test_upgrade_names_a_stopped_job_so_that_hospitals_can_read_its_id` in `tests/released/test_privacy_costs.py`.
