# The log attributed an upload to a later import

**Found by** an independent test of the flow control, by a model, from a lead of that change's author.

**How it showed.** A site imported its images again with other splits while an upload was in transit, and its connection broke once. It refused the new import, as it should.
After it had lost its record of the job's patients, it trained on that import in 3 of 3 rounds, so patients who had changed split could spend a second budget. 0.5.0 did the same.

**Cause.** The leader attributed an upload to the import of the hospital's last `Status` or `Subscribe`, which can precede a slow or repeated upload. The log then vouched for an import that the job had never read.
The leader also kept one import per hospital instead of one per round, so the next round's upload could replace it before the list.

**Fix.** An upload names its import in an advisory value, and the round keeps it. Withholding the new import from the reports until the round's end would also have helped under a leader of 0.5.0, but needs a rule for every overlap of rounds.

**Cost.** About 40 bytes per upload. With a hospital or leader of 0.5.0, the last report still decides.

**Test.** `tests/protocol/test_closed_lists.py`.
