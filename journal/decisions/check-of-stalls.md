# Check of the flow control, the jobs' error boundaries and the failed holders

Done on real processes with saturated cores, by a model that did not write the change.

**Found and fixed.** An [upload's import](../bugs/upload-is-attributed-to-later-import.md), a [stalled holder](../bugs/stalled-holder-of-smallest-plan.md), a [crash in the encoder](../bugs/encoder-crashes-without-memory.md) and a [healthy status](../bugs/failed-job-leaves-status-healthy.md) beside a failed job.
A start whose reply lacked memory also reported a failure although the job ran; it now says that the job has started.

**Found and open.** A follower that cannot start a thread for a write exits (2 of 2 runs), and followers without memory for a new job's model cost the term and 12 s.
Uploads that there is no memory to receive count as dropouts, and that once cost another job its round.

**Held.** A roster change, a killed leader and a stopped one during downloads at 250 KB/s lost no round, and the downloads continued at their offsets.
So did the graph scheme through an aggregator's link of 4 Mbit/s, and nodes of 0.5.0 beside new ones through failovers. A hub with a hung or failing fsync cost at most two rounds per job, and returned 2 s after its disk.
Hospitals and leaders under a memory limit went on once it was lifted. Limits during periodic checkpoints were not tried.

| Subject | Verdict |
|---|---|
| Large responses beside a small job | The delay no longer grows with the response, but it is not gone. Each message follows about 0.5 MB in the buffers, so a round with three such steps took 10.7 s at 160 KB/s. The same holds for downloads. It is a known issue |
| `test_links.py` | As strict: it still fixes the positions of both small messages, and the heartbeat is now earlier |
| `test_model_failure.py`, `scripting.py` | As strict: the assertions are unchanged. The first needs the boundaries that it tests, and the second follows a new effect type and host method |
| The fixture that makes every exception fatal | As strict as before within the test's process. It does not reach the daemons of `tests/cluster`, where a defect that used to end a daemon can now pass as a declined round. Those tests do not search the logs for it |

**A later verdict,** by a model that wrote neither the test nor its change: `test_closed_lists.py` now waits until a round, instead of the job, has the upload's import ID. That is the same event, and its assertions are unchanged.

A last check, by another model, accepted the expected failure of the low rate, `test_unverified_log.py` and the tightened restart test. It left one find without a test: after a hub's fsync has taken 7 s for 60 or 110 s
(13 hospitals, `key.hub_count = 2`, `rounds.timeout_s = 8`), rounds resume 31 or 65 s later, against 2 or 10 s in 0.5.0, and the status meanwhile names a key shortage. That is [fixed](../bugs/needed-hub-stays-suspended.md).
