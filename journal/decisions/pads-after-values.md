# A pad follows the value that it masks

**Problem.** After [the witnesses of a draw](snapshot-witnesses.md), a resumed hospital was still unsafe with a key server that had forgotten its draws, and with buffered key, its old disk and a lying leader.

**The rule.** A pad is generated or granted only for a nonce that is newer than the value under it. [Memory snapshots](../../docs/memory-snapshots.md) has the argument.

| For key servers | Verdict |
|---|---|
| A record on disk | Undone. It fails with another disk or a snapshot, and a failing disk stopped the key |
| A nonce per start, listed in the plan | Covers every restart, but not a resumed key server, which has its nonce |
| A nonce per start or connection, named in the draw | A resumed hospital reads the new one. A stale one wastes a whole draw after each restart |
| **Holders confirm upload IDs; a nonce per request; implicit pads first** | Chosen. It needs no state of a key server, so no fault of one matters |

| For buffered key | Verdict |
|---|---|
| No buffer | A round would await a refill, and most of the key would expire in the device |
| The masked message as a function of the pad's identity | The update would have to be fixed when the key arrives, minutes before its model exists |
| A grant from each holder, or no upload | One silent holder costs the round |
| A grant, or a skip | The skips would leave the plan hash, and each tolerated dropout would cost a stripe |
| **A grant, or a row of zeros** | Chosen. A silent holder uses a spare, as it does anyway, and the plan, the leader and the holders' arithmetic stay as they are |

A row of zeros needs the tag of a pad that does not exist. The sender publishes that of minus its share, which is a linear function of the other pads' tags. The rank test on whole transcripts finds no leak, with the withheld pads known to the adversary.

**Cost.**

| Where | Cost |
|---|---|
| Key servers | A draw takes two round trips in turn, and up to twice as many requests. With 14 hospitals and 2,000 parameters, unpaced, two runs gave 171,000 and 165,000 updates per hour, against 164,000 and 168,000 before. A server that takes seconds per call delays an upload twice as long |
| Every round | 8 bytes per manifest and holder |
| Buffered key | Two exchanges with the holders through the leader, whose relay waits up to 50 ms in each direction. A holder that fails after the plan delays the uploads by about 0.5 s, or by half of a paced round's wait for a slow site. More such holders than spares delay the round's loss by a quarter of its timeout |
| Before the commit of cluster version 2 | A connection per draw and fetch, and no protection against a restarted key server, as in 0.5.0 |

Real processes, 14 hospitals on three cores of a busy machine, standard-only key servers and 20,000 parameters, unpaced, in updates per hour. Each figure is one run of 25 or 35 s:

| | No faults | One hospital hangs for 3 s in each round |
|---|---|---|
| Without grants | 126,000 | 22,500 and 22,900 |
| A silent holder is awaited for twice the last answer's time plus 1 s | 113,000 | 13,400 twice. Later rounds awaited the hung hospital, and the buffers drew 10 MB at once; the planner's reason was not traced |
| **Plus 0.3 s, as for a late upload** | | 20,100 and 18,200 |

**Not examined.** A resumed key server that continues a TLS connection encrypts other replies under the first run's nonces. That repeats no pad, but can weaken the secrecy of one in transit.
