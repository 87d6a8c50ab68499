# Two test harnesses failed under load

**Found by** a run of the whole suite beside other load, with a load average of over 130 on 32 cores.

**The rolling upgrade** lost a round with 10 of 11 uploads. The test restarts one hospital, and awaits a saved round that lists it. But a round in progress listed the upload of the stopped process,
so three hospitals were down at once. The test now awaits a round that was not active at the restart. Its assertion that no round is abandoned is unchanged.

**A buffered link's test** lacked a pad's copy. My first guess was a late grant. But on two busy cores, 8 of 16 runs failed, the slowest after about 31 s: the harness gave every round the ID 1,
and a link keeps a round's copies for 25 s from its first draw. Real rounds have unique IDs, and now so do those of `Relay.run_round`. Then 13 of 13 runs passed, at a lower load.

**Tests.** `test_nodes_upgrade_one_by_one_in_mid_job_and_then_commit_the_cluster_version` and `test_buffer_of_a_skipped_link_grows_with_the_use_of_the_others`.
