# One job's model or responses stopped all other jobs

**Found by** independent tests of the documented limits and of the key supply, by models.

**How it showed.** At 5.6 Mbit/s, the start of a second, larger job during a model's download stopped a job with an interval of 2 s for 117 s. At 160 KB/s, the hubs' responses of a large job stopped it for 24 s.

**Cause.** A frame without a stream is a barrier, behind which all later frames wait. Every changed beacon was one, and so were a redirect and, on an aggregator's link, each new session and each change of the upload limit.
Responses were urgent at hospitals and aggregators, so all of their chunks preceded every other frame.

**Fix.** The stream of the messages without a job now goes before the jobs' streams. Nothing overtakes such a message, which is all that most barriers needed.
A new term and a roster change must also follow all earlier messages. If one waits for a job's data for 3 s, the connection ends, and the blob continues at its offset in the next one.
A large response overtakes only its own job's upload, and an aggregator reports its hospital as sending until it has relayed it.
The protocol has a fixed number of slots for frames above 128 KiB, which 15 large jobs could fill. Larger frames now leave some to smaller ones.

**Cost.** A roster change or a new leader during a slow download costs that hospital 3 s and a new connection. On an aggregator's link, the blob starts again.

**What remains.** An upload that an aggregator forwards whole, because it is faulty or the aggregator is quarantined, still precedes that link's later messages: the leader attributes it to the data set that was last reported.

**Test.** `tests/datapath/test_flow_control.py`.
