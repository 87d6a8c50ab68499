# An interrupted upload started again

**Found** by a model that read the documents for admitted limits. A site whose line broke during every upload never contributed, and a federation that needed it saved no round.

**Cause.** Only the downloads were resumable.

**Fix.** From its third attempt on, an upload or response travels in parts of 16 KiB. The leader keeps them across sessions and aggregators, names its offset in each
Welcome, and awaits the site while they advance. The parts are the bytes of the first attempt, and consent and expiry are checked before each. Sending every upload in parts was
rejected, because aggregators could then not add them.

That sufficed for paced rounds. Unpaced, with a needed site whose connections were cut after 60 KB, 17 of 29 rounds were still lost: the site looked ready after each reconnection, and
three overlapping uploads shared its line. It is now in no new plan until its upload has arrived or is no longer accepted. The same run then saved 32 of 32.

**Cost.** Two attempts per round are wasted on such a line, and its upload crosses the leader's link whole. The leader holds up to two partial messages per hospital.

**Tests.** `test_site_contributes_although_no_connection_carries_a_whole_upload`, `test_site_that_repeats_an_interrupted_upload_is_asked_for_no_second_one`, `tests/datapath/test_resumption.py`.
