# An evaluation gave the AUC of nine hospitals as that of 22

**Found by** an independent test of the clients and connectors, by a model, on 22 hospitals.

**How it showed.** A Flower client lacked a file at 13 sites. `job evaluate` printed "Results of 22 hospitals" and an AUC of 0.99; with all sites, it was 0.78.

**Cause.** An opaque plug-in's test round has no failure signal, and a failed site sends the zeros of a site without cases.

**Fix.** The sum's height already measures how many hospitals have an AUC, so the report gives that number with its interval: 8 (5 to 11) in the same run. It costs no budget.
From model format 7 on, the test's sum keeps the plan's `honest_count` and weight for that.

**Wrong guess.** The first version omitted the list weight, and gave 16 or 17 of 22 on a real cluster while the simulation passed. That weight needs the collusion threshold, which only running coordinators give, so a report from a backup lacks the number.

**Rejected.** Failing the job: a low number may also come from a rare label. A failure signal would take budget from the only round.

**Tests.** `tests/learning/final/test_measured_hospitals.py`.
