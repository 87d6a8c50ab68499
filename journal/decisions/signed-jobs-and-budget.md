# Who decides what a round costs

Since 0.5.0, [the log holds the costs, and a recovery ends the job](../decisions/privacy-costs.md).

## Problem

The model, which coordinators write, set each round's noise, and hospitals only enforced the total.

- A coordinator could spend a whole budget on two rounds.
- After 25 unclosed rounds the hospitals' ledgers were ahead of the model, and the job could not finish.
- A deleted ledger reset the lifetime budget, and one wrong `closed_round_count` exhausted it.
- Four clip symbols from one hospital raised the step, and with it the noise, by 20% per round.

## Fixed noise, scaled values

The noise now follows from the signed settings and the round's kind. A hospital cannot know that an unclosed round stayed masked, so it must charge it.

| Option after abandoned rounds | Why not |
|---|---|
| More spare rounds | Any number can be exceeded, and every job has more noise. The old spares took 3% of 600 rounds and 10% of 60. |
| Hospitals report their ledgers, and the leader raises the noise | One hospital could raise everybody's noise. |
| Send the same noisy vector again | Two lists that differ by one hospital would reveal its vector with a 28th of the noise. |
| **Each hospital scales its own values down** | Chosen. Its noise stays, so the others remain protected. |

From the fourth upload on one version, the weight falls as 3/k. Any series of attempts then costs less than six rounds. After 200 abandoned rounds, later
training rounds keep 98% of their weight; after 200 abandoned evaluations, later ones keep 70%.

The first version let each hospital derive the noise from its current model. With overlapping rounds that need not be the plan's model, so a coordinator could
make one hospital assume more noise than the others add. The plan therefore names the deviation, and each hospital compares it with its own.

## A lost ledger

Refusing to run without a ledger would stop a hospital with an empty disk from rejoining. A second copy beside the data set fails where that is read-only. Instead the
operator signs the costs of all earlier jobs into each new one, and a restarted hospital assumes all of them. A late member is charged for jobs that it never saw.
A lost ledger together with coordinators that replay an old signed job remains possible; the threat model says so.

## Faulty values

With the hospital bound, no honest value can reach the clamp, so the step is fixed and the clip symbols only report. Without it, subtracting what one hospital
could add was rejected: it would hide a real clamped fraction of up to 0.6%, where the target is 0.001%. The step instead grows only if the sum's own values are large.

Honest sums are almost pure noise of known variance, so their norm has a bound that is tight to a few percent. A sum above it is saved but not applied, and
intersecting the lists of such sums names the hospital. The test is loose without the hospital bound. A threshold from earlier sums was rejected, because a large
hospital that joins late would exceed it for good. A hospital that is faulty in every round stops learning until an operator removes it.

## Failures

With privacy, a failed computation sends noise alone and is charged. For a whole update that is within its sensitivity of 2. For a sum over patients it is not, since one
record would remove all of them, so there an invalid score must stay confined to its row. Padding every computation to a fixed time was rejected: the only
safe value is the timeout of 900 s. The share of clipped plug-in updates has noise of about 33 on a count of 35, so with privacy it is reported as unknown.
