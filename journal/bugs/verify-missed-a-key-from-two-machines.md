# `padsum verify --merge` missed a key ID that servers on two machines had delivered

**Found** by a model that compared the promises with what the journal had admitted. The merge printed `held` for P2, with a note.

**Cause.** Key IDs were joined on each machine alone. The sums of hashes that left it show whether a hospital received what was delivered, and not whether two deliveries share an ID.

**Fix.** A summary also has a 64-bit hash of each key ID that its machine's key servers delivered, and the merge looks for equal ones. Key IDs with a prefix per server would need no hashes, but
would change what key servers issue for the sake of a check, and leave earlier logs unchecked.

**Cost.** 8 bytes per delivered key, on the key servers' machines only: about 310 bytes per update with 40 hospitals. Summaries of earlier releases still merge, with the note.

**Test.** `test_key_id_that_servers_on_two_machines_have_delivered_is_a_violation`.
