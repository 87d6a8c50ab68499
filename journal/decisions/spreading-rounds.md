# 100 jobs on 1,000 hospitals

**Problem.** In its first run, `national` had 43% of its rounds on time, and abandoned 256 of 705. All 100 jobs are due in the same second.
A round took 12.6 s instead of 0.4 s, key servers missed their timeouts, and every lost round was repeated at once.

All figures are single runs on an otherwise idle machine with 32 virtual cores, cut to the stated length. Each row includes those above it.

| Change | Length | On time | Abandoned | What the run showed |
|---|---|---|---|---|
| None (`1779c881`) | 370 s | 43% | 256 | |
| Openings spread over half of the interval; a round's end goes only to its hospitals (`bb24d7a1`) | 250 s | 60% | 16 | Starting the 100 jobs took 105 s |
| Concurrent requests share one read of the job index; a first version is hashed once (`50eddbff`) | 190 s | 62% | 33 | Starts took 74 s. Half of the interval still overloads the machine |
| Spread over 70% | 190 s | 74% | 3 | No miss after the first 100 s |
| A start costs other sites nothing; admission looks at the job's own links, one job at a time (`9e75123f`) | 130 s | 67%; first interval 33% | 3 | Starts took 42 s, and no round opened for 20 s |
| Fewer decisions for paced jobs; 16 models per poll; no urgent move when a large roster's leader becomes busy (`c5a846dd`) | 72 s | first interval 78% | 5 | The machine is saturated throughout |

## Spreading

| Option | Verdict |
|---|---|
| A window of active rounds | Adapts to the machines, but a round with a slow uplink or a paused site then delays other jobs, which no job may do |
| A fixed offset per job, from its ID | A single job would wait too, and a new leader would find the late offsets already past |
| **A token bucket whose rate follows the paced jobs' demand** | Never looks at a round's progress. Its minimum rate leaves a few jobs without any delay |

The order within the bucket is the key allocator's, so the earliest deadline goes first. The minimum of 400 contributors and holders per second is five rounds of 40 hospitals.

## Work at every hospital

Each saved round sent its entry to all 1,000 hospitals, and each wrote it to disk: 100,000 writes per minute. Each abandoned round made all of them report their stock,
so an overload fed itself. Now a round's members and subscribers hear at once. The others get the latest entry within the leader's budget of 400 messages per second:
2.5 s apart with 1,000 hospitals, and 0.1 s with 40. They are thus witnesses a little later, while the hospitals that have seen a model are witnesses as before.

Each start made every hospital check all of its jobs again, and hash their initial parameters: 20% of the hospitals' CPU time during the starts.

**Wrong guesses.** The key check of a start looked like the cause of the 105 s, but takes 50 ms. The cause was a queue at the job index's lock, where each of 300 calls made its own
reads. Idle connections to the key servers seemed to expire between paced rounds, but an empty request already keeps them open.

## Separate machines

**Question.** One machine cannot show whether the remaining misses come from its 32 cores or from the leader's one thread. It has neither real delay nor real power loss.
Does `national` stay on time, and lose nothing, across three regions, with a power loss at the leader and the loss of a region?

One run of `c5a846dd`, at full length, on 17 virtual machines with 104 cores and large packets: 5 for the coordinators, 3 for the key servers and 9 for the hospitals.
The regions were 40, 60 and 80 ms apart. Beside the scenario's faults, the leader's machine lost power at 151 s, with its unsynced writes, and returned 20 s later.
From 306 s to 361 s, one region was cut off: a coordinator, two key servers, 16 hubs and a third of the hospitals.

| | |
|---|---|
| Violations | None in 591 saved rounds and 6 million pads; no evidence was missing |
| On time before the region's loss | 490 of 496 intervals, 98.8%; the worst job missed one |
| On time during it | 0 of 95: the report counts the cut-off hospitals as eligible, so no round can list 90%. 95 rounds were saved meanwhile |
| Abandoned | 12, all open when a leader failed |
| Longest gap | 29.5 s, between two intervals; the region's loss stopped the saves for about 10 s |
| Starting the 100 jobs | 30 s |

So with enough cores, the first interval has 2 misses instead of 21 or more. On one machine, the 32 cores bind in that interval: it has the rounds' usual 750 CPU-s,
and also delivers, verifies and stores 8,000 first models.
