# Participants of one list have similar weights

## Problem

A hospital scales its update down when its budget runs short. One forged snapshot made it restore a spent budget; it then
uploaded at weight 0 and still counted towards `min_participants`. Repeated rounds and forged stale rounds do the same.

## Options

1. **Decline below a fixed weight.** After a few lost rounds on one version all hospitals are below it, and the job stalls.
2. **The plan states an attempt number**, as in [public-weights.md](public-weights.md). The leader must guess which attempts
   were paid for, starts again at a failover, and learns by declined plans, which cost key.
3. **Ignore a snapshot's costs until the first upload.** Coordinators can run that upload, or really spend the budget.
4. **Hospitals report the weight that they can afford, and the plan states a limit (chosen).** A hospital uses at most the
   limit and declines below half of it. The leader takes the highest limit that nine in ten can afford, and does not invite
   the rest, whom the status names. The report depends on past uploads only, so it reveals nothing; an honest leader needs no
   declined plan and no memory.

At a limit of 0.001 nobody declines, so a job still ends when all budgets are spent. Such a sum carries nothing of anyone.

The staleness weight has a floor of 1/4. A floor of 1/2 gave an AUC of 0.891 against 0.899 (standard errors 0.008), with a third
of the sites 15 rounds behind; 1/4 does not bind there.

## Restoring a ledger

Rounds that were closed and lost were charged to the split of the next saved round. Two lost test rounds, a raised `rounds`
and an empty disk so gave epsilon 8.30. A job update now stores what 1 to 6 lost rounds would have cost under the old
settings, and a new job's statement includes the lost rounds of the one before. The model also knows the lower cost of a
repeated test round now; with its old, higher estimate a restart after two such rounds left weight 0.

A removed site rejoins under a new ID, where its lifetime epsilon fell from 8.60 to 1.59. Nobody can tell it from a newcomer,
so `member add` charges every removed ID and says so. A real newcomer deletes the list. The opposite default would leak.
