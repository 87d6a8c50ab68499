# Rounds waited for a damaged entry of costs, and the status gave no cause

**Found** by a model's [independent check](../decisions/check-of-archived-costs-and-round-ids.md) of [the archived costs](segments-repeated-all-costs.md), which had caused the wait.

**Symptom.** A `CostsArchived` entry was damaged at all three coordinators, so none led. `padsum status` said that "no leader has answered", and `padsum recover` that the coordinators "have a leader and a complete log".
In two further runs the status got no reply at all.

**Cause.** The leader only logged its failure. The status also reads the latest entries, and a read of a damaged segment waits 5 s for its repair, while the client waits 3 s.

**Fix.** The leader's waiting reason names the segment and the remedies. It does not permit a forced recovery, which would end the jobs and leave the damage. The status reads entries for at most 1.5 s.
On real processes, a backup's file at one coordinator resumed the job with all costs. Moving the files away and `padsum recover` resumed too, without the later jobs.

**Tests.** `tests/simulation/test_cost_archive.py` and `tests/coordinator/test_status_timeout.py`.
