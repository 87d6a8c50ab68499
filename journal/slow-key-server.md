# Key servers that took over 6 s stopped training

**Found** while [tracing overload](overload.md#why-the-first-rounds-are-lost), and then shown with a proxy that delayed each request by 7 s: 12 hospitals saved no round in 160 s.

**Causes.** A call's timeout followed the server's latency only up to 6 s, and so did the probes, so no call could ever succeed. Behind that, the leader took a
stock report for stale after about 3 s, and the next one needed 7.

**Fix.** A request that times out in silence stays open for another 30 s. If its reply arrives, calls to that server wait for twice that latency, up to 30 s.
That decays with a half-life of 30 s, except for the call that was slow, because paced rounds draw rarely. One probe of 30 s runs beside the short ones. A
report that was overdue stays fresh for that much longer. A server that has never replied late keeps the limit of 6 s.

| Attempt, with 7 s per request | Rounds saved and abandoned in 160 s |
|---|---|
| None | 0 and 1 |
| Each kind of call learns its own latency | 0 and 8 |
| All calls also follow the last reply | 2 and 9: the proxy passed the smallest requests at once, and each fast reply reset the timeout |
| All calls follow a decaying peak | 14 and 2; but 0 and 1 once the proxy delayed every request |
| **Overdue reports also stay fresh** | 12 and 2, with every request delayed. With 10 s and a round every 30 s, 4 and 0 |

**Cost.** The late reply of a paused server looks like a slow one, so a second pause within about a minute is noticed after up to 30 s instead of 6.

**What remains.** The first call after a server has turned slow still times out, which costs a round or two. Waiting longer at once was [rejected](overload.md#why-the-first-rounds-are-lost).
One run of `hospitals_150` on two cores of a busy machine saved 7 rounds and abandoned 3 in 180 s, with gaps of up to 51 s.

**Tests.** `test_server_that_has_replied_late_is_awaited_for_ten_seconds`, `tests/keys/test_call_timeout.py` and
`test_reports_that_slow_key_servers_delay_stay_fresh_until_the_next_one`. `test_reply_of_an_overloaded_server_is_awaited_for_ten_seconds`, for the first call, is an expected failure.
