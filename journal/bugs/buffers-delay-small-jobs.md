# On a slow line, each message waited for 0.5 MB of another job's data

**Found by** an [independent test of the flow control](../decisions/check-of-stalls.md), by a model. At 160 KB/s, a small job's round took 11 s beside a large transfer.

**Cause.** No frame can overtake buffered bytes. The chunk, the transport's buffer and the kernel's limit on unsent bytes were sized for a fast line, on every line.

**Fix.** All three start at an eighth of their size. They double after eight chunks that have paused the writer for at most 0.2 s, and return to the minimum after pauses of 0.6 s.
A blob's part was a single record of 128 KiB, which cannot be cut without a new protocol version. It is now 256 bytes larger, and so travels in chunks that 0.5.0 can read.

**Result.** One run per version, with TLS and uvloop on a loopback that `tc tbf` limited to 160 KB/s, on a busy machine. Six small messages beside a blob of 20 MB took 4.5 to 5.2 s with 0.5.0, and now take 0.9 to 1.4 s.
The rest is in buffers that padsum cannot size, among them uvloop's 64 KiB below TLS. A frame of up to 128 KiB is still one record.

**Cost.** A connection's first 0.9 MB of large frames take more writes, and each part of a blob one more record and one more copy at its receiver. That was not timed. A download that continues under a leader of the other release
starts again, since its offset fits no part.

**Tests.** `test_small_message_on_a_stalled_line_follows_little_of_another_jobs_data` and `test_buffers_follow_the_rate_of_the_line`.
