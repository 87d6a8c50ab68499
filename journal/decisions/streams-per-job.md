# A stream per job on every connection

**Problem.** A connection had two FIFO queues. The 10 MB upload of a job with 8 million parameters takes 8 s on a line of 10 Mbit/s, and every other job's upload waited behind it.
In the other direction, an aggregate or a snapshot delayed all plans. Any Publish also discarded a half-received blob, an upload whose pad had expired closed the whole connection,
and the largest model ever seen lengthened all silence timeouts.

| Option | Verdict |
|---|---|
| A connection per job | 32 handshakes at every reconnection, and 100,000 sockets for 100 jobs on 1,000 hospitals |
| Only blobs leave the FIFO order, and the hospital holds a job's messages until its blob is complete | The sender needs no job ID. But a missing part would be a silent stall instead of an error, and needs a timeout that slow lines would exceed |
| **Streams in the send queue** | The receiver needs no knowledge of them, apart from one of 16 slots per partly sent frame |

Streams take turns of 128 KiB. One record per turn would give a job with many small messages one of them per chunk of the other.

A frame without a stream is a barrier. That is the default, so all other users of a connection keep their order. Only a session's acceptance, a redirect, a changed beacon and
a changed configuration are barriers. Repeated beacons and link states are not: twice a second, they would have restored the FIFO order.

An aggregator's link still sends a batch as one frame. It splits the batch by job only while the connection has a backlog.

Each job has its own blob cache. One shared cache would be flushed by the fast jobs before a returning hospital asks for a slow job's steps. A cache that is unused for 30 s is dropped.

The simulation's test for an unmasked payload looked for eight zero bytes. [Packed symbols](field-and-packing.md) of the prime 257 have such runs in their ninth bits, so it now unpacks them first.
