# Check of the key replies' hash, the staging's retries and the last fixes

By a model that did not write the change. On real processes, unless a row says otherwise.

| Subject | Check | Result |
|---|---|---|
| Histories under faults | 18 hospitals, 25 jobs, 28 faults and 378 saved rounds | No violation. All 38 planted errors were detected |
| | A forced recovery, and a stale and a restarted majority; 243 saved rounds | Safety held, liveness did not: the check had itself updated the source files under the running hospitals, which then [refused plug-in jobs](../bugs/installation-under-running-hospital.md), as intended. With unchanged files, the same seed had no violation in 325 saved rounds |
| The history checker | It now requires a second sender of each `StatisticPart` | Right, and only stricter: an inserted lone or differing part fails, and a shared one passes. A true lone sender would be a false alarm. These histories had no such message |
| [A reply's request hash](../bugs/reply-to-another-runs-request.md) | 0.5.0's client with a new key server, and the reverse: 1, 2 and 11 links, 1 to 200,000 bytes, and empty deliveries | Equal pads, and no error |
| | Six hospitals of each release, under a leader and a key server of each; and the case that showed the bug | Both kinds contributed in every phase. The second run got no pad |
| [Staging's retries](../bugs/connection-reset-failed-large-start.md) | One reset, resets for 2 s, a reset with a dead follower, and a reset during two starts | Each job started once |
| | A reset, then the leader's death | The command reports an unknown outcome, as in 0.5.0 |
| | Resets for 7 s | **The start fails, which 0.5.0 survived.** A known issue |
| [Lost audit events](../bugs/stalled-audit-log-lost-events-silently.md) | A full audit disk, then SIGKILL; and SIGKILL alone | `verify` names the gap, and only in the first case |
| An installation under a job with a plug-in | The case that showed the bug | The hospitals refuse the job, and name the cause |
| The built-in head's chunks | 72 inputs around the chunks' bounds, in one process per release | The same bits as 0.5.0 |

**The hash has no cluster version.** That departs from the letter of CONTRIBUTING.md, since the field is not in `advisory`. It meets the rule's purpose: both releases work together, no reply is stored,
and the header stays within 0.5.0's size limit for any request with a link. A gate would leave the pad reuse open until the commit. Accepted.

| Changed test | Verdict |
|---|---|
| `test_plugin_failures.py` | Stricter: the exact counts with one active round, and the default too. Both pass |
| The forgotten recovery in `test_old_disks.py` | As strict with a correct clock. The other case asserted the bug, and is now a strict expected failure of only that comparison |
| `test_draw_recorder.py`, `test_loaded_code.py` | Only additions, and an expected failure that now passes with more assertions |
| `test_spent_budget.py` (only read) | The same assertions. Its wait omits the 0.5 s before the leader's entry, which the status's caveat on disconnected hospitals covers |

**Only read:** the planner's margin for trunks, order at full holders and retry limit, the silence at a job's stop, and the rule for the best version. That showed no error.
