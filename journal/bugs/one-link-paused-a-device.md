# Status 429 on one site's links stopped all rounds

**Found** by an independent test of key delivery, by a model. Both ends of one site's 13 links got status 429 with `Retry-After: 30`, and no round was saved in 92 s.

**Cause.** One such reply paused every request to that device, and each retry renewed the pause. Every hospital has a link to that site.

**Fix.** The pause applies to one call on one link, and a paused request holds no connection. The same script then saved 20 rounds of 20, at most 5 s apart.

**Cost.** A device that limits all requests must refuse each link's calls once per pause. Without `Retry-After` the pause grows with their number, so the rate of retries stays as it was.

**The start-up test** for repeated deliveries runs on one link, and the others waited for it, for up to 90 s. They now run their own after 5 s, for two keys each.

**Tests.** `test_status_429_delays_only_the_same_call_on_the_same_link`, `test_start_up_test_that_hangs_on_one_link_is_repeated_on_another`.
