# Key servers that all take over 6 s stop training

**Found** while [tracing overload](../decisions/overload.md#why-the-first-rounds-are-lost), and then shown with a proxy that delayed each request by 7 s: 12 hospitals saved no round in 160 s.

**Causes.** A call's timeout follows the server's latency only up to 6 s, and so do the probes, so no call can ever succeed. Behind that, the leader takes a
stock report for stale after about 3 s, and the next one needs 7.

**An attempt, undone.** A request that times out in silence stays open for another 30 s. If its reply arrives, calls to that server wait for twice that latency, up to 30 s.
That decays with a half-life of 30 s, except for the call that was slow, because paced rounds draw rarely. One probe of 30 s runs beside the short ones. A
report that was overdue stays fresh for that much longer. A server that has never replied late keeps the limit of 6 s.

| Attempt, with 7 s per request | Rounds saved and abandoned in 160 s |
|---|---|
| None | 0 and 1 |
| Each kind of call learns its own latency | 0 and 8 |
| All calls also follow the last reply | 2 and 9: the proxy passed the smallest requests at once, and each fast reply reset the timeout |
| All calls follow a decaying peak | 14 and 2; but 0 and 1 once the proxy delayed every request |
| **Overdue reports also stay fresh** | 12 and 2, with every request delayed. With 10 s and a round every 30 s, 4 and 0 |

**Why it was undone.** It also readmitted a single slow server, which then [nearly stopped rounds that did not need it](slow-key-server-readmitted.md).
One slow server is likelier than all, so the bug stayed open.

**What a fix needs.** Slow links should count only while no round can be planned without them. A hospital cannot decide that: when its own path is
slow, all its servers look slow too. So stock reports must mark slow links without waiting for their servers, and the leader must plan without them first.

**Test.** `test_reply_of_an_overloaded_server_is_awaited_for_ten_seconds`.

## One server just within its timeout

Found while checking the undo, and older than the attempt. With one server of four at 4.5 s, 16 hospitals saved 29 of 57 due rounds and abandoned 6.
The status was often `healthy`, or blamed links or a coordinator. By the code, any reply within 6 s keeps a server in the plans, and a hospital's
stock report and draw wait for its slowest server. This needs the same fix: a lower limit would stop training sooner when all servers are slow.

**Test.** `test_shard_that_is_much_slower_than_the_others_is_reported`.

## Fix

The attempt's half is back: a request stays open for 30 s, its late reply sets the later timeouts, and one long probe runs beside the short ones. The other half is new.
A stock report waits 1.5 s at most, and not at all for a server that is known to be slow. It then has that server's last sample, less two pads for each later round, and its latency.
Each job plans without the links that are slow for its interval, if they are a minority and the rest permit a round.

Giving every call the plan's timeout was rejected: a hung server would block each draw for a quarter of the round's timeout instead of 1.5 s. So the decaying peak stays for the calls of rounds.

Real processes, 16 hospitals, four key servers and a round every 3 s; one run of 105 s each, with the delay from 20 s after the servers' start:

| Delay of each request | Rounds saved of 35, and abandoned |
|---|---|
| One server, 4.5 s | 34 and 1, all with 16 hospitals |
| One server, 14 s | 34 and 1, all with 16 hospitals |
| All servers, 7 s | 8 and 2: a pause of 44 s, then a round about every 14 s |

**Tests.** The two above, `test_stock_report_does_not_wait_for_a_slow_shard_and_omits_the_key_of_later_rounds` and `tests/scheduling/test_slow_links.py`.
