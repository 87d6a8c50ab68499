# On devices, a graph job that fit a trunk saved no round

**Found by** an independent check of the turns on a trunk, by a model.

**How it showed.** An accepted job of the graph scheme, whose round took 75% of a trunk's key of one lifetime, saved no round. Neither did three such jobs. Small jobs ran.

**Cause.** A round takes one pad per link, but both ends buffered one, and the planner awaited both, because an edge's direction depended on the round's members. The buffers took twice what the admission and the turns counted.

**Fix.** The direction depends only on the two hospital IDs. In a group only that end buffers, and the planner checks that direction.
Counting both directions instead would have refused jobs that fit.

| Jobs of about 40,000 values | Saved rounds before | After |
|---|---|---|
| One, 150 s | 0 | 10 |
| Three, 200 s | 0, 0 and 0 | 2, 3 and 3 |

These are single runs on overloaded cores. A sparse graph, and a cohort that omits hospitals, had [a similar bug](graph-buffered-unused-trunk-links.md).

**Cost.** If all IDs of a cohort are even, or all odd, its lower hospitals draw more of the pads than its higher ones.

**Test.** `test_graph_round_needs_a_groups_buffers_in_only_one_direction`.
