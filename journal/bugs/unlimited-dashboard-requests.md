# The dashboard's port buffered 2 MB per connection

**Found by** an independent test of the monitoring, by a model. 400 connections without a token sent 120 header lines of
8 KB each, never finished, and held that memory for good.

**Cause.** The documented limit of 1 KB applied to the body. aiohttp limits single header lines, and the keep-alive
timeout was an hour.

**Fix.** Every HTTP port without client certificates, which includes the metrics of hospitals and aggregators, answers 431
after 16 KiB of one request, and closes a connection that completes no request in 50 s. A limit of 1 KB for the headers
would refuse browsers, which send the cookies of every program on `localhost`.

**Test.** `tests/transport/test_http.py`.
