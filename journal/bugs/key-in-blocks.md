# Links whose key arrives in blocks counted as dead

**Found** by an independent test of key delivery, by a model. With healthy devices that add key every 20 s, the status called 29 to 38 of 91 links dead, and 8,804 draws were refused in 212 s.

**Cause.** Between two blocks the estimated rate halved every 4 s, and after 5 s the [empty pool was drawn from](device-without-reported-stock.md), whose refusal fails the link.

**Fix.** A link remembers for how long its pool was last seen not to grow. Both rules wait twice that long, up to a minute. A pool that was emptied within a window no longer
counts as saturated, which had kept the far too high rate of the first block. The same script then showed a healthy status and the true rate, and 885 refusals in 197 s.

**Cost.** The first pause after a hospital's start is still misjudged, and so are blocks more than a minute apart. A real failure of such a link is noticed that much later.

**Tests.** `test_pool_that_grows_in_blocks_keeps_its_rate_between_them`, `test_empty_pool_is_not_drawn_from_between_its_usual_blocks`.
