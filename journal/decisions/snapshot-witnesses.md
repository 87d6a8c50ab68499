# Who witnesses a draw

**Problem.** After [fixed uploads](fixed-uploads.md), a hospital that was resumed from a memory snapshot could still mask two uploads with one buffered pad. A key server also forgot
its draws at a restart. Both were known issues for two releases.

**The rule.** A check protects only if it reads state outside the snapshot, and starts after the last step that can change the message. The earlier analysis said that no check can stop
the second run, because the snapshot may follow the check. That was a wrong guess: two runs from such a snapshot send equal bytes, provided that the pads too are chosen before the check.

| Witness for buffered key | Verdict |
|---|---|
| A record on disk, read and then written | A snapshot between the two steps lets the second run overwrite the first one's later records |
| A file that is renamed per draw | Atomic, but must exist before the first key, and a hospital with a full disk must start |
| **One appended byte per draw** | Chosen. The append returns the count atomically. It covers a restored memory under any leader |
| **An echo from the leader, within one session** | Chosen. It covers memory and disk under an honest leader. A payload to the hospital itself needs no new message, and 0.5.0 returns it |
| A jump between the clocks | A virtual machine restores all of them, and corrects the wall clock only later |
| The VM generation ID | Depends on the hypervisor and the kernel, and could not be tested. Not built |
| The TLS connection to the device | An idle connection is closed, and a recorded reply can be replayed |
| Tokens in the device | [Built and undone](../bugs/reconnecting-site.md) earlier |
| Each holder, or else a majority of the roster | Unsafe as a mixture: the holders of one run's plan can be disjoint from the other run's majority |
| Each holder alone, or a majority alone | Safe, but no upload with one silent holder, or with half of the roster offline. Not built |
| Mixing a hash of the message into the pad | Two messages would be protected only by a hash function, and the key would still be used twice |

**What remains** is a restored memory and disk, with buffered key and a lying leader. [Two equal histories](../../docs/memory-snapshots.md#the-remaining-case) show that no design closes it
and also uploads from a buffer while the device, one holder and half of the roster are silent. Since a design with less availability exists, it stays a known issue, and is no limit.

| Record at a key server | Verdict |
|---|---|
| An fsync per draw | On every round's critical path, and a slow disk would look like a slow server |
| A wait of four timeouts after every start | Each restart would cost about two minutes |
| **An unsynced append, valid for one boot of the machine or after a close** | Chosen. Only a power loss or a failed write costs that wait |
| Holders confirm an ID of each listed upload | Needs no record, and would cover a new disk. It changes the manifest's parts, and would protect only after the cluster version's commit |

**Cost.** Each upload with buffered key waits for one fsync and, in parallel, one round trip to the leader; 50 ms more under a leader of 0.5.0. A session that ends in that moment costs the upload and the buffer.
`draw-counter` grows by one byte per upload. A key server writes one line per draw. None of this was timed, or run with real snapshots.

An [independent check](check-of-snapshots-and-links.md) then found two further ways to use a pad twice, and a gap in the proof's statement.
