# Cohort and sparse graph jobs buffered a trunk's unused links

**Found by** a model, by reading, during [the previous fix](graph-round-buffered-both-directions.md).

**How it showed.** On standard devices behind a trunk of 50 KB/s, an accepted job of 11 of 16 hospitals saved no round in 100 s. Its round takes 10 of the trunk's 60 links. A sparse job was refused on the same trunk.

**Cause.** The graph planner asked for a pad on every link of the federation. The links fill evenly, so their key expired before any held a pad.

**Fix.** Only the links within the cohort buffer. If a group cannot fill all of those in half a lifetime, a sparse job awaits one fixed graph, and only its links in that group buffer. `striped` has the same rule.

| Job, one run each | Before | After |
|---|---|---|
| Cohort | 0 rounds in 100 s | 7 in 130 s |
| Sparse, degree 3, 14 hospitals | Refused | 16 in 60 s |

The first attempt awaited a random graph. It expected 1.3 MB per round from the trunk, against 0.2 MB now, and the status named a shortage while rounds were saved every 4 s.

**Cost.** In such a group the edges do not rotate.

**Test.** `test_graph_job_buffers_only_the_links_of_a_scarce_trunk_that_its_round_needs`.
