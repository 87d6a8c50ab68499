# Models of 100 million parameters

**Problem.** A ViT-B has 86 million parameters, and the limit was 32 million. With the limit raised, `vision_transformer` took 2,233 MB per hospital and 3,483 MB at the leader; the targets were 1,400 and 2,000.
A large job's arithmetic also blocked the hospital's event loop for seconds, and with it the heartbeats and all other jobs.

## Arithmetic off the event loop

From 500,000 values on, a hospital quantizes, masks, converts pads, responds and applies a sum in a thread. The handler of each input is a generator, and the job's later inputs wait in its queue, so each job still sees them in order.

| Question | Chosen | Rejected |
|---|---|---|
| What waits | The whole job | Only the round: a plan must follow the version that it names, and an outcome the upload |
| A round ends meanwhile | Its pads are zeroed when the thread returns, and nothing is sent | Zeroing at once: the thread would subtract partly zeroed pads |
| The session ends meanwhile | Unread messages and the new version are dropped | Keeping the version: the next `Hello` has named the old one as its base |
| A hospital slower than the rounds | After four unread sums it subscribes again | No limit: the blocked loop used to slow the sender, and a queue does not |
| Which thread | A new one per call | The default executor, in which several large jobs would delay the fsyncs |

Half of the simulation's `--cohorts` seeds run all arithmetic this way. The copy of an upload into its frame and the hash of the sent record remain on the loop.

With 12 hospitals, an unpaced job of 12 million parameters ran beside one of 150,000 at `interval_s=1`. These are three alternating runs of 45 s, on 32 cores at a load of 25 to 50:

| Arithmetic | Small job's rounds | Its longest gap, s | On time | Large job's rounds |
|---|---|---|---|---|
| On the loop | 38, 33, 42 | 2.8, 3.9, 2.0 | 73%, 64%, 84% | 19, 16, 22 |
| In threads | 43, 42, 44 | 2.0, 2.3, 1.4 | 84%, 84%, 82% | 17, 14, 23 |

At that time the coordinators still added and merged uploads on their loops.

### At coordinators and aggregators

Each large round has a queue of calculations, which run one at a time in a thread: adding an upload, encoding a partial sum, merging the partial sums, and verifying responses.
Only they touch the round's sum, so it needs no lock. A small round's calculations run at once, in the same code.

| Question | Chosen | Rejected, none of them built |
|---|---|---|
| What waits at an aggregator | That hospital's later messages of the same job | The whole connection: small jobs would wait for every queued upload. Nothing: a `Status` could overtake an upload, which the leader would then charge to the wrong data set |
| When the leader hears of an upload | After its verification. Until then the hospital counts as sending | At once: a faulty upload would be listed, and cost a resend of all uploads at that aggregator |
| When uploads are added | On arrival | All after the list, as a pure function: simpler, but it decodes each twice and puts the whole sum on the critical path |
| The leader's own uploads | The same queue, and the upload phase waits for it | Through its own aggregator: resumed uploads and those of a quarantined aggregator would stay on the loop |

The guess that this arithmetic caused all stalls was wrong. A thread that sampled the loop's stack during each delay, with 24 million parameters, showed 1.4 s in `Connection._write_records`:
a peer that reads as fast as TLS encrypts never pauses the writer, so one call sent a whole snapshot. A connection now yields after 2 MiB. The histogram of a sum's magnitudes took 0.2 s, and moved into the decoding thread.

At 86 million parameters, on 32 cores at a load of 130 to 165, the longest delay of a coordinator's loop was then 0.78 s, for cutting the first snapshot into parts, and 0.62 s within a round.
What remains are copies: into and out of frames, and of a snapshot. That load allowed no comparison of the small job's punctuality before and after.

## Memory

Figures are bytes per parameter at the peak, from `tracemalloc` with 12 hospitals and 12 or 36 million parameters. They add up to more than the RSS, since zero pages count.

| Change | Saves at a hospital | Saves at the leader |
|---|---|---|
| Rounds above 2^25 values do not overlap | 8: a waiting update and a third model | the second round's sums and uploads |
| A verified sum stays int8 or int16 | 2 to 3 | 2 to 3 |
| Masked sums in int16 for primes up to 1,024, reduced every 32 terms or less often | | 2.7 for each of up to three |
| The snapshot and its parts are released when the last recipient has reported | | 8 to 10, which stayed for seven rounds |
| The steps take at most half of the parameters' size | | 2 |
| Signed conversion, the scrubber's hash and the stored model in chunks | 4 | 5 and 4 |
| Total | 23.4 to 12.0 | 59 to 17.6; 25 if all uploads go through the leader |

Rounds of that size wait minutes for key on real links, and the links generate key during training too, so the overlap gained little there.

What `tracemalloc` did not show was glibc's heap. With 45 million parameters, a follower kept 220 MB of freed snapshot parts, and a hospital peaked at 808 MB for 540 MB of arrays.
A trim after each large transfer was not enough: at 86 million, hospitals took 1,414 MB, the leader 1,713 and the followers, which added the uploads, 2,056.
A process that sees a round of 2^25 values now lowers its mmap threshold from 32 to 4 MiB, which took that hospital from 808 to 657 MB.

An aggregator keeps each upload until the list is committed: 1.2 bytes per parameter and hospital. Spilling them to disk would bound this, but aggregators keep nothing on disk.
In several runs, the hospitals were not spread before the first round. The first guess was an overloaded machine. In fact the leader stalled while it encoded the first snapshot, and the followers' aggregators disconnected,
since the links' timeouts grew only with the first round. They now grow with a large job's first offer, and the next four runs were spread in time.

| Peak RSS in MB, one run each unless stated | Hospital | Leader | Follower |
|---|---|---|---|
| 86 million, before the lower mmap threshold | 1,414 | 1,713 | 2,056 |
| 86 million, with it; the first round went through the leader | 1,134 | 2,388 in that round, and about 1,525 in the next | 1,796 |
| 45 million, final | 691 | 848 | 1,094 |

On an idle machine, that code took 2,030 MB at the largest coordinator with 86 million. Encoding a partial sum had three temporary arrays of 2 bytes per symbol.
The sum is now reduced in place, and its high bits are shifted straight into their bytes. The peak then moved to the leader's merge, which now frees its own partial sum before it encodes the total.

| Peak RSS in MB, 12 hospitals, two saved rounds each | Hospital | Largest coordinator |
|---|---|---|
| 86 million, reduced in place | 1,176 | 1,956 |
| 100 million, with both changes | 1,302 | 2,156 |

The runs drew 123 and 102 MB of key per update, so their plans differed, and the rows do not isolate the last change.
A model of 100 million parameters with Adam, 1.2 GB, was started, replicated, stored at a hospital and exported, without a round. Its start took the leader six copies; the request is now read without one of them.

## Limits

Blobs and operators' requests end at 2 GiB and frames at 3 GiB: 100 million parameters with Adam, a control variate and a best version take 2.0 GB. A pad may have 320 MiB, for the graph scheme's single stripe.
