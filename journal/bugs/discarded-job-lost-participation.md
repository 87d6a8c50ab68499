# Discarding a job charged every hospital for all earlier jobs

**Found** by an independent test of membership changes, by a model. After `padsum recover --discard-job`, a site that was added after the first job went from a lifetime epsilon of 1.2 to 7.7, and refused the next job.

**Cause.** The placeholder kept the federation's costs as lost costs, without each hospital's participation.

**Fix.** The command signs the earlier jobs' costs and participation into the placeholder, as `job start` does. It checks the signature of the latest readable job, so a leader cannot invent earlier jobs.

**Cost.** If the command is interrupted before it signs, only the lost costs remain, as before. So do those of jobs after the latest readable one.

**Test.** `test_placeholder_keeps_the_signed_participation_in_earlier_jobs`.
