# Check of the restored tests, the manual's contradictions and the key replies

By a model that did not write the change.

## [Restored tests](../bugs/loosened-tests.md)

Each was compared with the commit that had loosened it.

| Test | Verdict |
|---|---|
| The recovery property, and the traffic script's first wait | As strict as at first |
| The traffic script's exits | As strict as it can be, since `padsum restart` must end each coordinator once |
| Its ledgers, and the check of the daemons' logs | Stricter. The latter reads only a launcher's log directories |
| `test_plugin_failures.py` | **Weaker.** It accepted three rounds where it had required one, without checking that they overlapped. It now also runs with `max_active_rounds = 1`, where the counts are exact. Both pass |

## The history checker

Two runs on real processes passed, with 258 and 173 saved rounds and four recoveries. All 35 earlier planted errors were detected, and the four new ones.

| Change | Verdict |
|---|---|
| The two tolerances | Stricter |
| Equal parts of a statistic after a rollback | Right in kind: all 29 parts were equal. **Too wide,** since a planted part from a lone sender passed. Requiring a second sender detects that, and the record still passes |
| A queued job ends after a start in lost entries | Right by reading: no plan or acceptance names a job that has never started. Neither run had a queued job at a recovery |

## [The manual](../bugs/contradictions-in-the-manual.md)

| Statement | Verdict |
|---|---|
| Only the first lost round is repeated at once | Narrower than the old sentence, but 0.5.0 published and had this rule. A repeat without a pause would spend key on every failure, and starve the links. Accepted |
| A backup lacks pruned rounds | No weaker, since a prune is the operator's deletion. "Only" was too strong: the same page names files that the coordinators have lost |
| A commit on one crashed disk can move to `replaced/` | Unfixable. In history A, a replica crashes with an entry that no other has, and the others restart and go on. In B, they had committed it, and return with the disks of A. All nodes have equal states, and A has only crashes, so it must not await an operator |
| A round ID can repeat | **Not shown to be unfixable.** The argument shows that no rule *exceeds* an unknown ID. A random jump would make a *repeat* improbable. That is now a known issue, and the test that asserted the repeat is its expected failure |

## Key replies and the record of draws

| Check | Result |
|---|---|
| A proxy mixes the records of two runs of a key client | [One pad could mask two uploads](../bugs/reply-to-another-runs-request.md). Fixed, except with a key server of 0.5.0 |
| With that fix, six hospitals of each release, under a leader of each. The key server was killed three times, and ran each release | Both kinds of hospital contributed in every phase |
| `graph` on standard-only key servers, with hospitals and leaders of both releases, kills of all coordinators in turn, and a hospital's failing disk | Rounds went on, and that hospital contributed again after the repair |

**A key server without a working disk supplies no key,** which 0.5.0 did. That is now a known issue with two expected failures.

A nonce for each start of a key server would need no record, but was not built. A nonce that the hospital reads before its draw is not enough: a resumed run reads the new one, and then accepts the old plan.
So the plan hash must cover it, in one of two ways:

| Design | Obstacle |
|---|---|
| A hospital takes a new boot nonce when it meets a new start | The leader takes that for the hospital's restart, so even a key server's orderly restart would cost the active rounds |
| Stock reports carry the nonces, the plan lists them, and a key server refuses a plan without its own | The better one. It needs new fields in the report and the plan, so the record would remain until the cluster version's commit |
