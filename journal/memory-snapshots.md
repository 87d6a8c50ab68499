# A resumed snapshot of a hospital's memory repeated its pads

**Found** by an independent reading of the documents, by a model, and then shown on real processes. CRIU checkpointed a hospital with
buffered key, which went on for two rounds and was then restored with its disk. 110 keys masked two updates each, without any error.

**Cause.** A snapshot holds the buffers, and nothing in the process shows that another run has used them.

**A first analysis** called this unfixable: both runs have passed whatever check precedes the snapshot. That is true only of a
snapshot between a plan's arrival and its masking. Every later pad needs a new plan, and the resumed process cannot receive one on a
connection that the other run has continued.

**Fix.** At each `Welcome`, a hospital destroys the key that it has requested so far. The copies of open rounds stay. If the peer has
heard of more keys than the hospital has numbered, the link starts a new stream. Key servers buffer nothing, and need neither.
With the fix, the same script found no reuse in three runs, and the restored hospital took part again.

**A regression of that fix.** With unpaced rounds, about every second stop of an aggregator then lost a round: the leader planned with
the destroyed key. Such a hospital now reports itself ready only after the first stock report of its session, and 16 stops lost none. A `Welcome` within a
session, as after a job change, destroys nothing.

| Rejected | Why |
|---|---|
| Ask the peer which keys are used | It may never have heard of the other run's last upload. |
| Keep the key if the leader has opened no round meanwhile | A new leader cannot know, and a lying one would say so. |
| Fix each update's noise in advance | Two runs could scale the same noise differently, which would reveal the update. |
| The clock or the disk | A virtual machine's snapshot restores both. |

**What remains.** A snapshot in the milliseconds between the arrival of a plan, or of a key server's reply, and the masking. Both runs
then mask the same update for the same round, with different noise. The second upload leaves only if the round is still open and the
leader asks for it again. Only hardware that masks outside the snapshot would close that. A resumed process also has the privacy
ledger of its snapshot.

**Cost.** With devices, every reconnection, move between aggregators and change of leader loses the buffer: 1.1 pads and 10 s of use
per link. With 12 hospitals and full devices, unpaced rounds then pause for about 2 s more.
A site whose sessions are shorter than a refill from its device does not contribute. Each link message has one more integer.

**Tests.** `test_resumed_memory_snapshot_repeats_no_pad`, whose case without a new session is an expected failure,
`test_hospital_with_buffered_key_is_ready_only_after_the_stock_report_of_its_session` and
`test_job_trains_on_standard_only_key_servers`.

## A site that keeps reconnecting

An independent test of key delivery, by a model, confirmed that cost: with a refill of 17 s and a reset every 7 s, a site was in none of 10 rounds. It stays open.

**A failed attempt** left the key in the device, after such a short session, until it completed a pad. The site was in none of 9 rounds. Probably the next reset destroyed each whole pad
before a round opened, since a hospital does not know when the others will have their key. Keeping the buffer would bring the reuse back.

**Test.** `test_pad_accumulates_over_sessions_that_are_shorter_than_its_refill`, an expected failure.

## Swap

The systemd unit and the Compose file forbid swap. Elsewhere, a hospital or key server now calls `mlockall` if the machine has swap.
Locked pages are not trimmed from inside the heap. The test checks the lock, on a machine without swap.

That stays open for an ordinary user with the usual limit of 8 MiB: the call fails with ENOMEM right after the imports, and the daemon
warns. Locking single pads would miss their copies in the TLS and HTTP buffers. Refusing to start would also refuse encrypted swap.

**Test.** `test_hospital_locks_its_memory_against_swap_or_warns`.
