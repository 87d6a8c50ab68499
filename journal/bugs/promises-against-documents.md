# Where the documents weakened a promise, or disagreed

**Found** by a model that listed every promise of 0.3.0 and compared the documents with each other and with the requirements. It counted
31 differences. One that lost data, leaked, answered wrongly or stalled was treated as a bug. The others are argued here.

## Bugs

| Difference | Outcome |
|---|---|
| Key could be used twice if a device and its hospital were both restored | [Fixed](device-restore-key-reuse.md) |
| A resumed snapshot of a process's memory broke the proof | See [memory-snapshots.md](memory-snapshots.md) |
| "Use" meant only the arithmetic, so a message could leave after its pads' expiry | [Fixed](result-sent-after-pad-expiry.md) |
| Beyond a minority of lost disks, rounds did not stop, and an old log overwrote intact disks | [Fixed](old-log-replaced-intact-disks.md). For the time until a hospital connects, see [this](absent-replica-and-one-old-disk.md) |
| The epsilons were called proved, although a lost ledger or a second copy could exceed them | See [spent-budget.md](spent-budget.md). The README states the conditions |
| Differences between sums, or a crafted ancestor, reveal a case mix | [Reduced](roster-weight.md), and a known issue |
| Coordinators could withhold a revocation, and a revoked one kept its etcd connections | [Both](withheld-revocation.md) [addressed](revoked-coordinator-in-etcd.md). The dashboard's token is the operator's to change |
| After a recovery, the status omitted the budget of the lost rounds | [Fixed](recovery-hides-spent-budget.md) |
| One slow site could set the pace, or stop the rounds | [Both](slow-site-sets-the-pace.md) [fixed](slow-upload-outlasts-key.md). 600 s bounds a plan only if the interval or most sites' uploads need it |

## Statements that no system of this kind can keep

| Statement | Why not, and what holds |
|---|---|
| Nobody ever sees an update, whoever colludes | All other participants together can subtract their updates from the sum. Some threshold is needed, and each further colluder costs key. Whoever certifies the members can also invent some, so the authority is trusted. |
| No server sees the pads | The key's source has them. Simulated links are what the requirements ask for, and their key can travel only over a classical channel. |
| Key from a device is never used after expiry | ETSI GS QKD 014 gives no key's age. The device's age limit is a setting that the vendor must confirm, and `verify` reports expiry as unchecked. |
| Destroyed key leaves no copy | Python and OpenSSL free buffers without clearing them. Destroyed means that no program can obtain or use the key again. The peer's copy at a device cannot be voided by any standard call. `verify` allows five plans because three rounds overlap. |
| A saved sum is exact even if servers lie | The requirements name crashes, pauses and partitions. A checksum that a liar cannot forge needs a secret that no colluder has. A live deployment's logs cannot show exactness, because they must not hold updates. |
| A sum covers ten honest hospitals under any policy | The promise counts hospitals. The default of 10 + T makes ten of them honest; a site accepts a lower policy only explicitly. A noise-only upload must look like any other, or it would reveal a failure. |
| Saved rounds survive any number of lost disks | A round that is on no disk is gone. `recover` lists the loss, and an operator accepts it. The version still rises, so no hospital mistakes the reissued model for an earlier one. The README's promises now refer to its limits. |
| A patient of k hospitals has one hospital's epsilon | Sites cannot link patients without exchanging identifiers. The threat model gives the bound for a group of k. |

## Deliberate differences from the requirements

- **Striped shares instead of pairwise masks.** Pairwise masks remain as `graph`. On the complete graph they cost 17 times the key, and one late dropout loses
  their round ([key-cost.md](../decisions/key-cost.md)). Both take every pad straight from a link, which is the requirement's purpose.
- **Silent dropouts halve the rate.** A site that hangs can be told from a slow one only by waiting. No recovery traffic spends key, so
  nothing spirals, and the doubling pause after abandoned rounds is what protects the stock.
- **Weeks of rounds were never run.** The soak's 49,959 rounds in an hour are more than the 20,160 of six weeks at 180 s, so it covers
  what grows per round, but not what depends on the calendar. The log and `sent.jsonl` are kept on purpose, as evidence.
  The units and the container have still not run, and the manual says so.

## Imprecise statements, now reworded

| Was | Is |
|---|---|
| "Trainers may get one version twice", beside strictly increasing versions | The version only rises. The trainer is called again when a round needs another update. |
| A hospital accepts only its current model, but also an ancestor | The plan names the current model; the update may have been trained on an ancestor. |
| A planned restart loses no round | `padsum restart` waits for open rounds for up to 600 s, and SIGTERM for 60 s. A longer round is abandoned and repeated; no saved one is affected. |
| A round never waits for a failed site | It waits briefly, by the table of timeouts. |
| The longest pause after a leader's failure is 3.4 s | The README names the conditions, and the 16 s of harder cases. |
| Every connection is mutual TLS | The dashboard and the metrics are exceptions. |
| Private keys never leave a site | Those that `certificate request` creates do not. Without a request, `init` creates them. |
| `timeout_s` is a round's limit, and key need only outlive it | The leader raises and caps it, and stock must outlive 1.2 times the result. |
| Coordinators start no aggregator processes, but the soak has them | Those figures are of 0.2.0, and say so. |
| `verify` checks the seven promises | As far as the evidence shows them. An operator's lowered threshold is reported, because protection did fall and a log cannot show intent. |
| A backup holds every model, but `prune` checks no backup | It holds what was not pruned before. `--retention-days` prunes only what it holds; `prune` is the explicit deletion, for a full disk. |
