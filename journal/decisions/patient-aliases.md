# Recognizing the hashes of 0.5.0 after a change of the spelling rule

**Problem.** 0.5.0 hashed `0000001a` with its zeros, under a secret. After [the fix](../bugs/leading-zeros-gave-second-budget.md), `1a` must bear that hash's costs. No ID is stored.

| Option | Why not |
|---|---|
| Hash the new canonical form | Every padded ID gets a second budget at the upgrade |
| A new secret ID, so that earlier jobs count for everybody | Safe, but for good, and also with numeric IDs: a site that has run eight jobs never joins again |
| A new secret ID only if an import has such an ID | One record would decide on a public refusal |
| Look the old hash up at the import, and keep only that | A selection that is absent then, or a patient with two old hashes, loses costs |
| **Store the hashes of all paddings with 0 to 31 zeros** | Chosen: 256 bytes per image, and no change to selections or ledgers |

A patient's own hash is that of their spelling, as in 0.5.0, or the one that the directory's earlier import has. A cost is looked up under all. If one job has read a patient under k hashes, it counts k² times.

A data set of 0.5.0 has no aliases, so a patient who is absent from another import may be there under another spelling, and is charged for its jobs. No cost is stored per patient, so the next import ends that.

Splits still follow an ID's own spelling, or each sixteenth hexadecimal pseudonym could move at the upgrade. The split fractions vouch for a removed patient's split only if the IDs have no leading zeros or all have one length.
