# Ledgers that missed uploads

Since 0.5.0, [the log holds the costs, and a recovery ends the job](../decisions/privacy-costs.md).

**Found by** independent tests by models, of the admitted weaknesses, of untried leads and of recorded histories. With honest coordinators:

- A paused hospital whose standby copy had run a job joined the next one, and reached epsilon 11.6 of a lifetime limit of 9.5.
- A hospital that returned with an empty disk during its own open round showed epsilon 3.67 for 5.39.
- A `job start` during the previous job's last round signed costs without that round.

**Cause.** A process read the model's costs once per job, and the leader never compared a new statement with the job before it.

| Option | Verdict |
|---|---|
| Raise the ledger to the model's bound at every version | Sound, but each failover would cost every hospital three rounds of weight. |
| Compare the model's listed cost with the own uploads | An own upload that is in flight or abandoned hides a foreign one. |
| **Compare round IDs** | Chosen. A saved round that lists the hospital, and that this process did not upload to, is another process's. |

**Fix.** After a start, and after such a round, the ledger follows the model for as many versions as rounds can be active, or until an own upload is saved. Own uploads
in flight are added. `StartJob` names the version whose costs it repeats; the leader refuses another one, and the command signs again.

**Cost.** A hospital that is catching up is also charged the lost rounds of up to four versions, in which it may have had no part. One optional field in `StartJob`.

**Tests.** `tests/learning/privacy/test_restored_ledger.py`, `tests/cluster/test_spent_budget.py`.

## Every way to spend budget

The rule: a ledger never undercounts, a patient keeps one identity and one split for a job, and a job's revision never goes back at a hospital.

| Way | Charged by | Restored after a lost ledger by | Before |
|---|---|---|---|
| An upload in a saved round, of any kind | `charge_upload`, from a durable reservation | The round's list | Held |
| A rejected sum | The same | The round's list | Held |
| An upload in an abandoned round | The same | Every hospital's charge for up to six lost rounds per version | Held |
| An upload to a leader that failed before the list | The same | The skipped IDs, for hospitals that the job lists; it was never unmasked | [Charged to all](skipped-ids-charged-to-all.md) |
| An upload that a saved round does not list | The same | Nothing; it stays masked | [Leaked through error feedback](error-feedback-undercount.md) |
| A repeated send | Nothing: the bytes are the same | | Held |
| A probe | Nothing: it reads no record | | Held |
| A failed computation | `charge_upload` | As any upload | [Could exceed the sensitivity](module-failure-zeroes-sum.md) |
| Reloaded error feedback | No longer possible with privacy | | Not restored |
| A control variate | Nothing: it follows from noisy uploads | | Held |
| A round that is open at a restart | The earlier process | The next versions | Missed |
| A standby or second copy | Its own ledger | The first closed round that lists it | Missed |
| Earlier jobs | Their own entries | The signed `earlier_costs` | Could lack the last round |
| A site under a former ID | Its own ledger | `learning.former_hospital_ids` | Held |
| Rounds lost by `padsum recover` | `charge_upload` | [The other ledgers](costs-lost-with-a-ledger.md), before the next round | Missed |
| Jobs and raised epsilons lost by `padsum recover` | `charge_upload` | The same | Missed |
| Repeated attempts across restarts | `charge_upload`, at falling weights | Up to six rounds per version; a restart counts on from the closed rounds | Missed |
| A revision with another epsilon | One entry for all revisions | | [Could go back](lost-revision.md) |
| A patient in two splits of one job | [Refused](reimport-moves-patients.md) | The imports that the log names | Missed |
| A patient in different splits of two jobs | The sum of each job's most expensive split | | Missed |
| A flipped bit in the ledger or a patient index | [Checksums](damaged-ledger.md) | | Missed |

An independent check by a model computed each patient's epsilon from what the sites sent. It found gaps after [imports](reimport-moves-patients.md) and [recoveries](recovery-hides-spent-budget.md), and two more.
A lost ledger was not restored while the job's signer was revoked; any ledger now counts such a job's costs until a valid signature replaces them, and still refuses it. And `job update` accepted an epsilon that an abandoned round had
already exceeded; the leader now counts those rounds. The tests are in the same file.

A later test found [gaps after a lost ledger](costs-lost-with-a-ledger.md), and left two leads that unit tests confirmed. A copy that uploaded only in abandoned rounds was not noticed, so a Welcome now names the last closed round
that lists the hospital. And each restart gave three more attempts at full weight, although the log charges six per version.

Another model's check then measured each upload's signal and noise on 14 hospitals' processes, under random imports and lost ledgers. One run of 400 s, with 6 job starts, 28 job updates and 3 recoveries, found no status
below a patient's epsilon in 96 comparisons, and no exceeded job or lifetime budget.

## Lying coordinators

They can replay a signed job to a hospital whose ledger is lost or old, or run it at two copies. No local rule prevents either. A process that starts from a copy of a disk has exactly the state that the original
had when the copy was made. Everything else that it hears comes through the coordinators, and they can repeat what they said then. If the original takes part, so does the copy.

| Option | Why not |
|---|---|
| A second ledger beside the bundle | A restore or a copy takes both. |
| Refuse jobs that were signed before the ledger was created | An old disk has an old date, and a site with an empty disk or a late member could never join. |
| An operator's fresh signature at each start | The operator knows the costs only from the coordinators. |
| Holders keep a ledger for each sender | A plan needs only `min_participants` of the roster, so no holder sees all of a sender's rounds. It would take consensus among the hospitals. |

These were reasoned, not built. A fix needs a counter that cannot be copied, such as a hardware one. `test_lying_coordinators_cannot_spend_a_budget_twice` is an expected failure.
