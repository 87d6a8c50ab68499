# Smaller jobs kept a large one from the memory of their hubs

**Found by** an independent test of the planner's fixes, by a model.

**How it showed.** Two hubs outside the cohort take 1 GiB of pads each. A job of 66 million parameters needed 990 MiB. Beside five unpaced jobs of 8 million,
it was accepted, and then said "waiting for other rounds to end" until the test ended, after three minutes.

**Cause.** A round waited until its holders had room, but nothing kept later rounds from taking that room. Some round was always active.

**Fix.** `HolderMemory` orders the jobs that wait. A later round opens only if the oldest request still fits beside all rounds that have opened since.
The large job then opened within about 20 s. Counting the earlier rounds as well would be simpler, but would stop tiny jobs that fit beside the large one.
A job loses its turn when it waits for anything else, so it holds no memory back while it lacks key or hospitals.

**Cost.** A job that does not fit beside the large round now waits from that round's request, not only from its opening.

**Test.** `test_smaller_jobs_do_not_keep_a_large_one_from_the_memory_of_their_hubs` in `tests/scheduling/test_planner_limits.py`.
