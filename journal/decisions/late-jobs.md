# A late job is never healthy

**Problem.** With an interval of 2 s and six hospitals at 5% of their key rate, rounds took 25 s and the verdict was healthy. Every rule judged a cause by its own
threshold: key is short only beyond two stock lifetimes, and a job has stalled only after three. None compared the rounds with the interval.

**Options.** These were reasoned, and only the last was built.

| Rule | Why not |
|---|---|
| Lower the threshold of a key shortage | Covers one cause; slow training, uploads and commits remain |
| No round for two intervals | Healthy after every saved round, and blind to a job that takes 1.5 intervals per round |
| A fixed grid from the job's start | The scheduler counts from the last round's opening, so punctual rounds drift across the grid and would miss a cell now and then. This becomes right once the scheduler uses the grid |
| Rounds in the last ten intervals | One outage stays a warning for 30 minutes at the default interval, and fires the alert |
| Intervals against rounds, since the job was last on schedule | Chosen |

**Decision.** Each `JobCoordinator` has a `LatenessMonitor`, without I/O. Three rounds within 3.3 intervals restart its count, since a round may wait a tenth of the interval
for more hospitals. So an outage clears after three rounds, while a job at 1.2 intervals per round, or one that alternates long and short rounds, stays late.
The monitor also adds up the time per cause of waiting, with a decay per round, and reports the largest: the momentary cause is often only the clock.

The scheduler has since moved to the [fixed grid](key-allocator.md), and the count restarts at the end of a grid interval. Every missed interval now shows.

At first, a new leader knew only the last saved round. It now [replays the earlier ones](../bugs/handover-hid-a-late-job.md).
