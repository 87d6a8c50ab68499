# Check of the snapshot witnesses, the device and proxy fixes, and the flow control

By a model that did not write the change. No whole daemon was resumed from a snapshot.

## The claims

| Claim | Verdict |
|---|---|
| All cases but one are closed | **False,** twice: [a replayed reply](../bugs/replayed-key-reply.md) and [a contributor without a draw](../bugs/graph-contributor-without-draw.md). Both are fixed. The page now also names its assumptions: new random bytes after a resume, and no resumed leader or key server |
| The proof of the remaining case | Sound after one correction. Its second property said that a hospital *uploads* despite a silent holder, which a design that skips that holder does safely. It must *use that holder's pad*. It shows a trade-off, and not that no fix exists |
| A key server with a new disk | A bug, and so is one with an old disk. No pad repeats, but a plan can get two uploads. It is now a known issue with an expected failure |
| A resumed hospital's old ledger | By reading, the threat model's case of an old copy, which an honest leader corrects |

**The remaining case is still open.** A grant from each holder would close it. It needs a new message under the cluster version, and one holder that falls silent after the plan would cost the whole round, with every update's budget.
That is the stall after dropouts which the design must avoid. Skipping such holders would keep the rounds, but takes the skips out of the plan hash, on which one upload per plan rests. Neither was built.

**The lost record** could be closed by a wait of two minutes after every start of a key server, or by a new boot nonce at each hospital that sees such a start. The second would need no file. Neither was built.

## Runs on real processes

| Run | Result |
|---|---|
| Mock devices, and a key server, with six hospitals of 0.5.0 and six new ones, under a leader of each release. The key server was killed and changed its release three times | 23 and 45 rounds, none abandoned |
| A proxy with Basic authentication, a percent-encoded password and a reply in four segments | The hospital contributed throughout |
| A key server's data directory: full, hung, failing | Full cost no round. The others were [a new bug](../bugs/record-of-draws-blocks-key-server.md) |
| A damaged record of draws | Rounds returned 128 s after the start |
| `prlimit --data` at 10 MB above the use of the leader, then of both followers, beside a job of 6 million parameters | The leader paused that job, and the followers cost it no round. A small job saved 60 and 59 rounds in 60 s. No allocation failed in the framing, so that path has only its injected errors |
| The history checker on standard-only key servers, and on ordinary ones, after the fixes: old and empty disks, kills and changes of leader | No key byte was used twice in 189 and 240 rounds |
| The five reproductions of the slow transfers, the proxy and the devices | None showed its bug. The dropping device gave 11 rounds in 12 intervals |

## Changed tests

| Test | Verdict |
|---|---|
| `test_link.py` | The removed expected failure allowed no fix. Its successor shows the same reuse one level up, and matches only that assertion |
| `test_recovery_property.py` | The old bound asserted the bug. The expected failure asserts the right rate, and the checks of the reports stay outside it |
| `test_device_checks.py` | A warning is right, since such a device now supplies rounds. `doctor` cannot tell one that drops other links' keys too, and its text says so |
| `test_links.py`, `test_flow_control.py` | Stricter: no whole part precedes the small message, and three expected failures became tests with more cases |
| `test_dispatcher.py`, `test_daemon.py` | As strict. They follow the new sizes of a part and of a chunk |
| The lower bounds | numpy's avoids a real fault. Pillow's only excludes a version that the tests cannot cover. The tests of the key server, the key client, the health tests and the images pass on the lowest versions |
