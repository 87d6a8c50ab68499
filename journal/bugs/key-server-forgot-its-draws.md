# A key server that had forgotten its draws let two uploads count under one plan

**Found by** an [independent check](../decisions/check-of-snapshots-and-links.md), by a model, for a new or old disk. The resumed key server was an untested assumption of the manual.

**How it showed.** A hospital that was resumed from a memory snapshot drew a second set of pads for one plan. Holders that got different manifests all confirmed the same list, and responded.
The stored record that should prevent this had [its own regression](record-of-draws-blocks-key-server.md): no key while the data directory hung or failed.

**Cause.** Safety rested on the key server's memory of each plan, which no disk can guarantee. Reading the code for the resumed key server showed two more ways to one pad under two values:

| Snapshots | Result |
|---|---|
| The hospital before it fixed the update; the key server between a draw and its reply | Both runs sent equal requests, so the reply's hash matched, and one pad masked two updates |
| The hospital between the replies of two key servers, one of which then forgets | The second run kept an explicit pad, and got other implicit ones, so its row changed |

**Fix.** Holders confirm an ID of each listed upload, so only one upload per hospital is unmasked. Each request has a nonce, and implicit pads are drawn before the others.
The record on disk, its thread and the wait after a power loss are deleted. [The decision](../decisions/pads-after-values.md) has the options and the cost.

**A mistake.** The upload ID was first a last field of the manifest with `omit_defaults`. msgspec encodes it anyway in an array, which 0.5.0 would have refused. A test of the encoding found that.

**Tests.** `tests/protocol/test_upload_ids.py`, and in `tests/keys/test_memory_snapshots.py` those on nonces, the two stages, another disk and a missing data directory.
They replace `test_draw_recorder.py`, whose expected failure demanded that a plan is refused. It is now served again, with other pads. No whole daemon was resumed from a snapshot.
