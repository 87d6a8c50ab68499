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
| Fix each update's noise in advance, whatever the plan | Two runs could scale the same noise differently, which would reveal the update. |
| The clock or the disk | A virtual machine's snapshot restores both. |

**Cost.** With devices, every reconnection, move between aggregators and change of leader loses the buffer: 1.1 pads and 10 s of use
per link. With 12 hospitals and full devices, unpaced rounds then pause for about 2 s more.
Each link message has one more integer. The fix also [kept out a site that keeps reconnecting](reconnecting-site.md), so the second rejected option was later built for one leader's term.

**Tests.** `test_resumed_memory_snapshot_repeats_no_pad`,
`test_hospital_with_buffered_key_is_ready_only_after_the_stock_report_of_its_session` and
`test_job_trains_on_standard_only_key_servers`.

## A snapshot between a plan's arrival and its masking

Both runs have the plan and the pads, and no check can stop the second: the snapshot may follow the check. They masked the same update with different
noise, so the two uploads revealed the difference.

**Fix.** Make the second upload equal to the first. Each update has a secret, and its noise is drawn under a keyed hash of the plan, the values, the weight and the
quantizer. Equal inputs give equal bytes. Any other input gives independent noise, which answers the objection to fixed noise above.

**Cost.** One SHA-256 pass over each update. This was not run with real snapshots, since CRIU 3.17 does not start on the test machine's kernel.

**What remained** in 0.4.0 was a run whose inputs changed within that interval: it lost one key server's reply and skipped those links, or it got a newer model or update first.
Its upload then differed, with some of the same pads. [Fixing the upload before the draw](../decisions/fixed-uploads.md) closes that.
A resumed process also has the privacy ledger of its snapshot.

An attempt declined the round whenever a key server did not reply. In 16 simulated federations with cut key servers, it lost 41 of 857 rounds instead of 38 of 842. It was
not kept: it ends the tested rule that a failed server costs only its links, and the newer model or update would remain. Closing both would take one more call to a key server
in every round, after the vector and the skips are fixed. With devices, that would take [tokens](reconnecting-site.md), which proved unsafe.

**Tests.** `tests/learning/test_upload_noise.py`, and `test_run_from_a_snapshot_after_the_draw_sends_no_other_upload`.

## Buffered key, and restarted key servers

**Found** by the project's own expected failure, and by an independent list of its admitted faults, by a model.

**Cause.** With buffered key, nothing outside the snapshot was asked between a plan and its upload. A key server kept its record of draws only in memory.

**Fix.** After the vector and the pads are fixed, the hospital increments a counter on its disk, and awaits an echo from the leader in the same session. A key server stores its record.
[The decision](../decisions/snapshot-witnesses.md) has the options, the cost, and the case that remains: a restored memory and disk under a lying leader.

**Tests.** `tests/keys/test_memory_snapshots.py`, `tests/key_server/test_plan_draws.py` and `test_each_link_gives_a_sender_one_pad_per_plan`. They replace the expected failure on a bare link,
which no fix could pass: it allowed no input from outside the copied object.

## Swap

The systemd unit and the Compose file forbid swap. Elsewhere, a hospital or key server now calls `mlockall` if the machine has swap.
Locked pages are not trimmed from inside the heap. The test checks the lock, on a machine without swap.

That remained for an ordinary user with the usual limit of 8 MiB, and the daemon warns. Tried as such a user, right after the imports, with 42 MB of anonymous memory:

| Attempt | Result |
|---|---|
| Lock all pages | ENOMEM |
| Lock only future pages | The call succeeds, and the next allocation of 16 MB raises `MemoryError`. Buffers may hold 512 MiB |

Locking single pads would miss their copies in the TLS and HTTP buffers. Refusing to start would stop sites that follow the documents of 0.3.0: a
process cannot see that a hypervisor or a drive encrypts its swap. The limit exists so that an unprivileged process cannot keep its memory out of swap.

**Tests.** `test_hospital_locks_its_memory_against_swap_or_warns`, and the expected failure `test_memory_is_locked_under_an_ordinary_users_limit`. Since 0.5.0, such a daemon does not start.
