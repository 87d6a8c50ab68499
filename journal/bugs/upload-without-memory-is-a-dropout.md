# An upload that there was no memory for counted as its hospital's dropout

**Found by** an [independent test of the error boundaries](../decisions/check-of-stalls.md), by a model, under a memory limit.

**How it showed.** The job went on losing rounds and budget instead of pausing, and a hospital's connection could end, which once cost another job its round.

**Cause.** A frame has no job before it is decoded, so its MemoryError reached no job's boundary. In the framing it ended the connection, and in the decoder the frame was dropped silently.

**Fix.** The framing keeps each large frame's first 64 bytes, and skips the rest of one that it cannot store. Those bytes name the message and its round. The leader's own aggregator then has that job paused.
Another aggregator declines the round in the hospital's place, with the cause, and reports itself as degraded for a minute, so its hospitals move. Pausing would be wrong there, since another machine may have the memory. Neither needs a new message on a connection.

Two faults beside it were fixed too. A relayed message that could not be encoded stayed in its hospital's flow control for good. And the leader decoded a resumed upload outside any boundary.

**Not covered.** A leader without memory for a frame on another aggregator's link still ends that link.

**Cost.** None known. The fix was tested with injected errors, and not under a real memory limit.

**Tests.** Those with `without_memory` in `tests/datapath/test_flow_control.py`.
