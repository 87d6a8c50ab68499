# Paced rounds on buffered links behind a trunk

**Problem.** In `shared_capacity` with `key.standard_only`, the job on all sites missed one or two of eight intervals. Its round takes 1.3 to 1.9 MB of a trunk that generates 2.1 MB per interval.
Hospitals draw key ahead for the pads that the leader announces, with a margin of 14%, and that key cannot move to another link. Every announcement that changes therefore wastes the trunk.

The first guess was that the first round is simply too large. That was one cause of five. The others showed in the key servers' deliveries across the trunk, and in a trace of the proposals.

| Cause | Cost | Change |
|---|---|---|
| Spares for one failure in eight, before any round has measured the rate | 0.4 MB | A job whose round takes over 70% of its interval assumes the least rate. The margin does not return before the round opens, since larger pads would be buffered |
| The holders changed with the prices while the buffers filled | 0.16 MB per holder; the second round came 20 s late | A round keeps its announced holders unless others are 10% faster |
| The first proposal had 14 hospitals, and pads of 24 KB | 0.4 MB | Nothing is announced until 80% of the cohort and all links are up, or for the lifetime of one stock report |
| The first proposals had 924 of 1,560 directions without a rate, and pads of up to 64 KB | 0.3 MB, and the regional jobs' first round came after 25 to 40 s | The same |
| A new leader's first round had the wider field | The interval after the failover | [The leader inherits the width](narrow-field.md) |

The first round opened after 72 s before, after 69 s with the fewer spares alone, and after about 60 s with all changes. The whole scenario then had 8 of 8 rounds on time, and 17,618 updates/h.
The machine's load was 60 to 130 in all runs.

**Tiny pads.** A pad of 72 B takes 568 B of a device's key, which the health tests need. The shares counted 72 B, so a job with four such rounds per second
seemed to be within its share, always had the earliest deadline, and left a job with 15% of the supply no round in 130 s. The planner now takes 568 B for the least pad on buffered links.

That gave it 5 of 8 rounds. A buffered link in a group reports the group's rate, since its pool's growth shows none, so a link that is slower than its group hides an overload.
Earliest-deadline-first then serves the frequent job alone. A missed interval is now evidence too: the jobs that ask for more, and took key meanwhile, lose their priority for ten of those intervals.
It then had 9 of 10. Keeping the missed deadline as the job's rank was rejected on paper: it saves only every second interval, and a late large job would stop all small ones.
