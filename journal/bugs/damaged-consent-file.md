# One flipped bit in `consent.json` cancelled a refusal

An independent test of durability, by a model, flipped a bit in the refused job's ID. The file still decoded, and the site sent 23 updates.

A checksum inside the file was rejected, because 0.3.0 refuses unknown members there, and the way back would stop every site that has
ever made a decision. Each change now also writes `decisions.json`, a copy with a checksum, in the same transaction. If the two differ, or
either is damaged, the site pauses or does not start, and its status names the cause. If one is missing, the other applies. The daemon's
first start makes the copy for a file of an earlier release.

The cost: after a decision that was made under an earlier release, the administrator must delete `decisions.json`, as the error says.
Tests: `test_flipped_bit_cancels_no_refusal` and `test_decision_of_an_earlier_release_gets_a_checksum_at_the_start`.
