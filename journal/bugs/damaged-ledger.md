# A damaged ledger was accepted, and a restored one was not shown

**Found by** independent tests by models, of durability and of a site's controls. One flipped bit turned a cost of 0.04 into 8.04, and others lowered it. After a lost disk a site showed epsilon 0.00
for 7.49. A lead named the data set's arrays, where a flipped patient index makes one patient two.

**Cause.** Neither had a checksum, and the ledger accepted unknown keys. A restored cost reached the file, which the status reads, only with the next upload. A refused job restored nothing.

**Fix.** The ledger has a checksum and refuses unknown keys and negative costs. The daemon stores restored costs within a second, also for a job that it refuses. The manifest has a CRC-32 of each array.

**Cost.** Opening a data set reads all of it. Both formats keep their version, since earlier releases ignore the additions. Their files open unchecked until they are written again.

**Tests.** `test_no_flipped_bit_changes_a_cost`, `tests/datasets/test_checksums.py`, `tests/cluster/test_spent_budget.py`.
