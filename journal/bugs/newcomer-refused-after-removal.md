# After a removal, `join` refused every newcomer

An independent test of the hospital as a client, by a model, found it. A newcomer's `former_hospital_ids` lists the removed sites, and any
change of a key without its own comparison counted as weaker. The site had to pass `--accept-limits`, which accepts real weakenings too.
More former IDs only add to the cost that a site counts, so now only dropping one is weaker.
Test: `test_newcomer_joins_after_a_removal_and_keeps_its_former_ids`.
