# A site stored its last model version after 60 s instead of 10

**Found** by an independent test of the clients, by a model. The rounds stopped, and 20 s later a site was killed. It had shown version 14, and its disk had the job's first model.

**Cause.** A version that arrived within 10 s of a store was left for the next version to trigger. Without one, only the periodic store after 60 s wrote it.

**Fix.** The site looks for an unstored version every 10 s. The same script then found the last version on disk.

**Cost.** On a full disk, the write is repeated every 10 s instead of every 60.

**Test.** `test_last_version_is_stored_although_it_closely_follows_a_store`.
