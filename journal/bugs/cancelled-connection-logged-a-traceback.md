# A cancelled connection logged "Fatal error on SSL protocol"

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Busy coordinators rarely logged uvloop's traceback with "the handler is closed". No round was affected.

**Cause.** If `create_connection` is cancelled while its task waits to resume, uvloop 0.24 closes the socket without telling its TLS layer. If the peer's reply has ended the
handshake in that iteration, the layer still writes its last message. The caller gets the cancellation and never has the connection.
Cancelling at each of ten iterations did not show it: the cancellation and the reply must both fall between the first message and the next poll.

**Fix.** The daemons' event loop drops exactly that report. Deferring every cancellation until the handshake has started would need a second task for each connection.

**Test.** `tests/launcher/test_event_loop.py`. Without the fix it gives the daemons' error, and a script with the same timing gave the same line of uvloop. No cluster shows it on demand.
