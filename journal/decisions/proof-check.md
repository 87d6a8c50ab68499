# Check of the proof after spanning groups, narrow fields, tags, overlap and buffered key

A model that wrote none of this code read docs/protocol.md line by line against the hospital's code, with all coordinators
and T hospitals lying. It also compared the changed fault tests with those of version 0.1. It wrote the fixes below itself,
so those have had no second reader.

## Findings

### 1. Linear tags do not prove who drew a pad (P1, P2; fixed)

Version 0.1 had a one-time MAC per pad, over the plan and both hospital IDs. The linear tag that replaced it is public, so a
colluder can copy it. The step "colluders' uploads add nothing" then rests on the key source alone: a key ID must be refused
under any other sender. padsum's key servers check that. The refusal that ETSI GS QKD 014 prescribes for `dec_keys` concerns
only the caller (read as quoted in public implementations), and the list of vendor checks did not ask for more.

On a device that finds keys by ID and caller:

1. The leader relays the victim's key IDs to one spare holder as a colluder's offer, and forges the receipt.
2. The colluder shows that holder a manifest with the victim's reference and tag. The victim is not listed.
3. The other holders give the sum. The spare holder's response then gives the victim's pad, hence one more share than T.

With K such holders the whole update follows, and the leader chooses K. `test_key_source_that_does_not_authenticate_the_sender_leaks`
shows the full leak with one colluder, and a buffered link did deliver another sender's pad. No real device was tested.

| Option | Result |
|---|---|
| Ask the vendor | A note is no fix for a leak. |
| Refuse a key ID that is in two manifests | The leader does not show the victim's manifest. |
| A MAC on every pad again | Costs key on key servers too, which need none. |
| **A MAC in the reference of a buffered pad** | 32 key bytes per pad, about 0.7% at the reference size, and no longer reference. |

The MAC is Poly1305 cut to 12 bytes, over both hospital IDs and *whole* keys. Over the pad alone, a colluder could end its
pad one byte into a victim's key and test a guess of that byte. A copy with a wrong MAC is zeroed, so that it fails its tag
and a link whose ends disagree is still reported as corrupt. `standard_devices` for 60 s on a shared 32-core machine, one run each:
121,800 updates/h and 220 KB of key per update without the MAC, 121,380 and 225 KB with it, and 88,740 with it at a load of 80.

### 2. Checksums miss errors that are multiples of q (P5; fixed)

The bound of 2⁻⁷⁴ holds for sums that are wrong modulo q = 65,521. Every wrongly restored wrap is. But the worst-case field
exceeds q from 258 hospitals on, or with a wide bound. With one stripe, adding 65,521 to one symbol of the masked sum returned a
wrong sum, so a random wrong word at an aggregator passed about once in 2¹⁶. The leader now verifies that the decoded stripes
have the tag zero, modulo p. One wrong symbol never passes. Several pass only if all resulting errors are multiples of q, and
then with probability below 2⁻²⁸.

### 3. The search by halving can end at a healthy hospital (partly fixed)

- A leader that added wrongly in every other round had a healthy hospital named and left out for an hour. The tags of the
  decoded sum now attribute that to the coordinator. A fault after that check, in the wrap correction or the checksums, would
  still count against the list.
- With two hospitals whose two segments disagree in 30% of rounds, 133 of 200 simulated runs also named a healthy one. Both
  faulty ones were always found, and with one, no run named a healthy one. The status now says "suspected", and the hour's
  exclusion remains. Confirmation by further wrong sums was rejected: each faulty hospital would clear the other, and neither
  would ever be left out. The fault must also pass the sender's double computation.

Blame from tags is sound: each message is judged by tags that its own sender has published or verified.

### 4. Checks that had become weaker (fixed)

| Check | Weakness | Now |
|---|---|---|
| Spanning groups | `padsum verify` used only p, the simulation only q | Both primes in both |
| Pad size in `padsum verify` | The sum's entropy had replaced its range | Also log₂ p per value; the range for old logs |
| Planted "no expiry check" | Removed both checks at once | One bug for each |
| Planted "pads kept" | Also dropped the voiding | As in 0.1 |

Seven edits of the source text, five of them those of 0.1, were each still caught within two seeds, so the checker itself had
lost nothing. Three relaxations follow from the design and stay:

- Pads of a round that has not ended may be held for 4 plans instead of 2, since three rounds overlap.
- `min_participants` may fall between plans. In a deployment's logs it is therefore compared only with 10 and T + 2.
- A hospital with wrong symbols stays in the plans, and each of its messages is discarded by itself.

The planted bugs "field too small" and "skipped round IDs not announced" were replaced by other bugs against the same
promises. The tests of a commit in flight, an inherited exclusion and a lying coordinator assert what they did.

## What held

- **The proof and H1 to H7.** Lies about groups, skips, widths, primes, manifests and lists, different messages to different
  holders, repeated manifests, and replays across rounds or restarts gave nothing else. V, both primes and K derive from the plan.
- **Rank tests.** `tests/masking/rank.py` models tags, uploads and responses, and treats the second segment as a free vector.
  `tests/protocol/test_transcript_privacy.py` runs the real round from key bytes, and checks that all else in the messages is
  constant. In three layouts, with every colluder, both segments reveal exactly the honest sum.
- **Pad symbols** are exactly uniform: each step maps accepted words one to one onto (state, digits), and no emitted digit lies
  beyond its step's divisor.
- **Buffered key** leaves its buffer on first use, and expiry is checked before and after the arithmetic. A copy's age counts from
  its own fetch, so P2 needs the documented age limit of the device at both ends.
- **Exactness** holds for errors that do not depend on the plan hash. The checksums are public, so a hospital that searches for a
  wrap pattern in their kernel could have a sum saved that omits part of its own update. That is poisoning, and out of scope.
- **Benchmarks.** In runs of 30 to 45 s on a shared machine, every saved round had exactly five dropouts: 26 rounds of `reference`
  in 0.1, and now 56 of `reference`, 56 of `real_training`, 23 of `silent_dropouts`, 31 of `wan` and 25 of `crashes`. Their draw,
  phases and durations and the synthetic trainer are unchanged. Synthetic and real updates both had a median prime of 59, at
  168 KB and 164 KB of key per update. `faulty_hospitals` corrupts only finished payloads, so it does not exercise finding 3.

## Second check: concurrent jobs, cohorts and the replay window

A model that had written none of these compared steps 1 and 3 of the proof with `protocol/hospital`. **P1, P2 and P6 hold.** One gap was closed, from which no leak was found. Step 2 is unchanged, and was not derived again.

**A round could be used by two threads.** Step 3 assumes that a plan's inputs are handled in order, and the code orders them per job. While job A was calculating, a lying leader could queue a plan for A with an `Unmask`,
and then open job B's round under the same ID. A's queue later ran that `Unmask` on B's round, beside B's own calculation, which zeroes the pads. By reading, the slower thread would have raised `KeyError` before sending a response with missing pads.
A message now reaches only a round of the job in whose queue it was (`test_message_in_one_jobs_queue_cannot_reach_the_round_of_another_job`).

| Attempt, by reading | Why it fails |
|---|---|
| One plan twice, after its round or job was removed, or in a new session | The window belongs to the process, and is marked before any update is taken |
| One round ID in two jobs; a very high ID to clear the window | The second is refused; all IDs that leave the window are refused too |
| A holder without the model gets other thresholds or another layout | It checks its own policy, and every MAC names the plan hash |
| A contributor without a model or subscription | It declines, authenticates no manifest, and cannot be listed |
| Hospitals outside the cohort fill a list up to `min_participants` | Each honest contributor checks all contributors against the signed cohort, and a holder accepts parts only from those |
| A round ends during its calculation | Its pads are zeroed afterwards, and nothing is sent |
| Device key twice, through repeated, reflected or renumbered offers | A key leaves its buffer on first use, and enters one only from the device, past the record of IDs |

[Key that is kept over a reconnection](../bugs/reconnecting-site.md#independent-check) had one gap with memory snapshots.
