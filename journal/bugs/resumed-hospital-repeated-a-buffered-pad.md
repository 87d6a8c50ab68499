# A hospital that was resumed with its disk repeated a buffered pad

**Found by** the project's own expected failure, after [the disk and the leader became witnesses](../decisions/snapshot-witnesses.md).

**How it showed.** With memory and disk restored, and a leader that returned the echo, the second run drew the first run's pad.

**Cause.** No witness was outside both the snapshot and the adversary.

**Fix.** The pad's holder grants each key to one nonce. A pad without a grant is withheld, and its row is zero, so a silent holder costs only its own response. [The decision](../decisions/pads-after-values.md) has the options.

**Wrong guesses.**

| Guess | Why it was wrong |
|---|---|
| A silent holder must cost the upload, or change the skips | The sender can fix its polynomial with other pads, and compute the value that stands in for the missing one. Nobody else's arithmetic changes |
| Local random bytes can replace a withheld pad | A lying leader could withhold all implicit pads, and the update would be hidden only by the kernel's generator |
| The request can name the pad by its reference | That ends with a one-time MAC, whose key another run may have used |
| The disk and the leader can be asked before the grants | Two ends that are resumed in between could withhold different pads. Asking last costs the upload and the buffer if the session ends during the grants |
| Only uploaded rows need the second grant | A pad that replaces an implicit one in one run can mask a row in the other |

**Still open.** Both ends of one link, resumed with their disks, under a lying leader. [The proof](../../docs/memory-snapshots.md#the-remaining-case) again shows a trade-off: only a draw from the device
during the round, or a quorum of the whole roster, would close it. Neither was built.

**Tests.** `test_run_with_its_old_disk_repeats_no_pad_under_a_lying_leader` and the tests of grants beside it, `test_transcript_with_withheld_pads_reveals_exactly_the_honest_sum`, and
`test_rounds_go_on_when_a_holder_of_buffered_pads_falls_silent_after_the_plan`.
