# Early stopping cut a Flower server's schedule short

**Found by** an independent test of the schedules, by a model, with `padsum job start` on a real cluster. Each server lowered its rate in 30 rounds, and no case gave a warning.

| Server | Rates that the job signed |
|---|---|
| Stops after three rounds in which the loss gains under 0.001 | 12 |
| The same for the accuracy, or above 0.95 | 1 |
| Skips a round with under ten replies | 1 |

**Cause.** The falling metrics reached a plateau and the rising ones were worse from the start, so every fork stopped early, which looked like the server's end.
Since each record claimed to have every metric, Flower's aggregation added the mean to a synthetic value, and doubled it. A round had three replies.

**Fix.** A further trend improves steadily: a metric whose name suggests a score rises by 0.004 per round, and any other falls by 0.02. The replies' own metrics are no longer doubled.
A round has up to 20 replies, as far as they fit into 4 MiB, and at least three.

**Cost.** Four forks instead of three, and more replies. `job start` took 9 s instead of 7 s for a tiny server, in single runs on busy cores.

**Open.** A server that connects to a tracker in each round fails in its first, so `job start` warns, and the schedule stays at its first value. Stubs would need each tracker's interface; only `safetensors` got one.
Early stopping that ends all three trends, or a demand for more replies, still goes unnoticed.

**Tests.** `test_whole_schedule_is_found`, and the expected failure after it.
