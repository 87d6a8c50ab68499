# A hung record of draws blocked the whole key server

**Found by** an [independent check](../decisions/check-of-snapshots-and-links.md), by a model, on real processes. It came with the [stored record](../decisions/snapshot-witnesses.md), and was never released.

**How it showed.** With a hung data directory, the key server answered nothing. When writes failed with EIO, the status showed 66 dead links and advised checking the fibres.

**Cause.** The record was appended on the event loop, and a server that could serve no plan reported a stock and a rate of 0.

**Fix.** One thread does all of the record's work. After 1 s in one call, the server refuses draws for plans, and still serves fetches and rosters. While it can serve no plan, a stock call gets status 507, which the hospitals report with its cause.

**Cost.** Each draw passes through that thread, which was not timed. Its links still supply no round while the data directory hangs or fails every write: 0 rounds in 16 s, where 0.5.0 saved 9. Serving from memory would let a restart trust an incomplete file.
A full disk costs no round. A hung audit directory blocks the server, as in 0.5.0.

**Tests.** `tests/key_server/test_draw_recorder.py`. Two expected failures there show the missing key, which is a known issue.
