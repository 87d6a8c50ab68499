# Journal

`decisions/` has one file per key decision: the problem, the options with their numbers, what failed, and why one was chosen. The figures
are those of the time; [docs/performance.md](../docs/performance.md) has the current ones. [`bugs/README.md`](bugs/README.md) indexes the causes of past bugs.

| Area | Entry | Decides |
|---|---|---|
| Start | [key-cost](decisions/key-cost.md) | Complete graph, sparse graph or striping: what a round costs in key |
| | [baseline](decisions/baseline.md) | The commit that speed is measured against |
| | [figures-0.1](decisions/figures-0.1.md), [figures-0.2](decisions/figures-0.2.md) | The figures of earlier releases |
| Masking | [field-and-packing](decisions/field-and-packing.md) | The prime, and how key bytes become symbols |
| | [masking-arithmetic](decisions/masking-arithmetic.md) | Exact, fast arithmetic in NumPy |
| | [participant-selection](decisions/participant-selection.md) | Which list a round closes with |
| | [privacy-argument](decisions/privacy-argument.md) | What writing out the proof found |
| | [narrow-field](decisions/narrow-field.md), [pad-sampling](decisions/pad-sampling.md) | A field as narrow as the sum, and pads for any prime |
| | [faulty-hospitals](decisions/faulty-hospitals.md) | Tags that locate wrong symbols within the round |
| | [suspect-search](decisions/suspect-search.md) | Random exclusion of hospitals that spoil sums |
| Rounds | [lying-coordinator](decisions/lying-coordinator.md) | Signatures, boot nonces, and blame for a broken hospital |
| | [round-timeouts](decisions/round-timeouts.md) | How long a phase waits |
| | [leader-discovery](decisions/leader-discovery.md) | A connection to every coordinator; second copies of a hospital |
| | [slow-lines](decisions/slow-lines.md) | Deadlines that follow bytes; chunks |
| | [overlapping-rounds](decisions/overlapping-rounds.md) | When overlap helps, and when it harms |
| | [linear-control](decisions/linear-control.md) | A nonce commitment and MACs instead of signatures |
| | [data-path](decisions/data-path.md) | Aggregators on many machines |
| | [fixed-uploads](decisions/fixed-uploads.md), [job-state](decisions/job-state.md) | An upload is fixed before its pads; state per job and the replay window |
| | [pads-after-values](decisions/pads-after-values.md) | Why a resumed hospital masks no second value with a pad |
| | [route-avoidance](decisions/route-avoidance.md) | A site's own outage is not its route's fault |
| Scheduling | [striped-scheduling](decisions/striped-scheduling.md) | Holders and skips on uneven links |
| | [spares](decisions/spares.md) | How many spare holders |
| | [readiness](decisions/readiness.md) | Waiting for hospitals before a round |
| | [spanning-planner](decisions/spanning-planner.md) | Spanning groups, the linear program, and why key is not relayed |
| | [quorum-scheduler](decisions/quorum-scheduler.md) | One rule each for waiting, spares and overlap; replaces spares and readiness |
| | [waiting-under-churn](decisions/waiting-under-churn.md) | Waiting for failed sites while others fail |
| | [holder-prices](decisions/holder-prices.md) | Choosing holders by the cost of their links, devices and trunks |
| Many jobs | [job-control](decisions/job-control.md), [status-of-many-jobs](decisions/status-of-many-jobs.md) | Starting, changing and ending jobs; one verdict for all |
| | [subscriptions](decisions/subscriptions.md), [streams-per-job](decisions/streams-per-job.md) | A subscription and a stream for each job in one session |
| | [key-allocator](decisions/key-allocator.md), [paced-accumulation](decisions/paced-accumulation.md) | Sharing the key; when a large paced round accumulates its own |
| | [spreading-rounds](decisions/spreading-rounds.md) | 100 jobs on 1,000 hospitals |
| | [full-paced-lists](decisions/full-paced-lists.md) | Why paced rounds listed too few hospitals, above all in their first interval |
| | [site-jobs](decisions/site-jobs.md), [cohort-privacy](decisions/cohort-privacy.md) | Many jobs at one hospital; what differences between cohorts reveal |
| | [storage-per-job](decisions/storage-per-job.md) | Prunes, the job index and recovery for interleaved jobs |
| | [large-models](decisions/large-models.md) | Models of 100 million parameters |
| Key delivery | [key-pools](decisions/key-pools.md) | Pools, voiding and silent key servers |
| | [snapshot-witnesses](decisions/snapshot-witnesses.md) | Who witnesses a draw, so that a resumed snapshot reuses no pad |
| | [reply-encryption](decisions/reply-encryption.md) | Why a key server encrypts its replies inside TLS |
| | [key-delivery-speed](decisions/key-delivery-speed.md) | Batch calls beside the standard ones |
| | [standard-only-devices](decisions/standard-only-devices.md) | Devices without extensions |
| | [key-buffering](decisions/key-buffering.md), [key-health-tests](decisions/key-health-tests.md) | Small, slow and stuck devices |
| | [failed-links](decisions/failed-links.md), [directional-stock](decisions/directional-stock.md) | Links that fail at one end; a pool per direction |
| | [key-server-sharding](decisions/key-server-sharding.md) | Which server has a link |
| | [shared-key-pools](decisions/shared-key-pools.md), [buffers-behind-a-trunk](decisions/buffers-behind-a-trunk.md) | Pools that several links share; paced rounds on their buffers |
| Replication | [replica-recovery](decisions/replica-recovery.md) | Why etcd's data is disposable; witnesses |
| | [excluded-replica](decisions/excluded-replica.md) | Why an excluded replica does not stand in for a failed voter |
| | [leader-failure-detection](decisions/leader-failure-detection.md) | Failover without false alarms |
| | [log-files](decisions/log-files.md) | Segments, blobs, backup and pruning |
| | [prune-indexes-in-the-state](decisions/prune-indexes-in-the-state.md) | Why the state keeps the index of each pruned job |
| | [replica-machine](decisions/replica-machine.md), [etcd-versions](decisions/etcd-versions.md) | One state machine without I/O; which etcd |
| | [hospital-veto](decisions/hospital-veto.md) | Why hospitals never approve a log |
| | [save-quorum](decisions/save-quorum.md) | Why a save awaits `min_participants` witnesses |
| | [handover](decisions/handover.md), [etcd-without-fsync](decisions/etcd-without-fsync.md) | Leaders and disks that are slow |
| | [catch-up](decisions/catch-up.md), [long-log](decisions/long-log.md) | Copying a long log: whole segments first, old aggregates after the vote |
| | [commit-cost](decisions/commit-cost.md) | Staged blobs, and the CPU time of a commit |
| | [three-or-five-coordinators](decisions/three-or-five-coordinators.md) | Joint and final entries; why two old disks need the hospitals |
| | [overload](decisions/overload.md), [failover-timeline](decisions/failover-timeline.md) | Keeping the leader when everything is slow; where a failover's time goes |
| Learning | [private-head](decisions/private-head.md) | A head that learns under noise |
| | [leakage-defence](decisions/leakage-defence.md) | Noise against differences between sums |
| | [compression](decisions/compression.md) | Fewer coordinates, not fewer bits |
| | [federated-evaluation](decisions/federated-evaluation.md) | AUC from noisy sums |
| | [stale-updates](decisions/stale-updates.md) | Updates from slow sites |
| | [backbones](decisions/backbones.md), [data-import](decisions/data-import.md), [plugin-trainers](decisions/plugin-trainers.md) | Own images and models |
| | [flower-schedules](decisions/flower-schedules.md) | How a Flower server's schedule is found |
| | [hospital-statistics](decisions/hospital-statistics.md), [signed-jobs-and-budget](decisions/signed-jobs-and-budget.md) | Hiding a hospital's prevalences; who sets the noise |
| | [public-weights](decisions/public-weights.md) | A rejected defence against coordinators that repeat rounds |
| | [coarse-step](decisions/coarse-step.md) | How finely noise must be resolved |
| | [dicom-pipeline](decisions/dicom-pipeline.md), [label-tables](decisions/label-tables.md) | Input that was misread |
| | [torch-modules](decisions/torch-modules.md), [final-evaluation](decisions/final-evaluation.md), [onnx-export](decisions/onnx-export.md) | From an own model to a result |
| | [patient-independence](decisions/patient-independence.md), [training-time](decisions/training-time.md) | What a forged model or a clock learns of a patient |
| | [balanced-statistics](decisions/balanced-statistics.md), [weight-limit](decisions/weight-limit.md) | Statistics without class counts; equal weights in a list |
| | [calibration](decisions/calibration.md), [balanced-training](decisions/balanced-training.md) | A likelihood ratio; winning back accuracy |
| | [class-contrast](decisions/class-contrast.md) | Hiding a case mix from forged models, and the estimates that remain |
| | [centering-probe](decisions/centering-probe.md), [constant-rate](decisions/constant-rate.md) | A probe before centering; the step under the hospital bound |
| | [label-policy](decisions/label-policy.md) | Labels that mean the same at every site |
| | [whitened-head](decisions/whitened-head.md), [feature-statistic](decisions/feature-statistic.md), [personalization](decisions/personalization.md) | A model that is better than training alone |
| | [co-occurring-findings](decisions/co-occurring-findings.md), [kept-pairs](decisions/kept-pairs.md) | Hiding a case mix over many jobs, and that of a large site |
| | [pair-contrast](decisions/pair-contrast.md), [small-rosters](decisions/small-rosters.md) | Training without a center; case mix with 12 to 20 hospitals |
| | [privacy-costs](decisions/privacy-costs.md) | The log adds up costs, sites reserve budgets, and a recovery ends the job |
| | [opaque-plugins](decisions/opaque-plugins.md), [failure-detection](decisions/failure-detection.md) | Nothing is inferred about a plug-in; a job that cannot learn pauses |
| | [flower-apps](decisions/flower-apps.md) | Running an app of Flower's message API unmodified |
| | [gpu](decisions/gpu.md) | Hugging Face backbones, and GPUs for imports and modules |
| | [image-integrity](decisions/image-integrity.md) | Strict decoders and exact sizes instead of guesses from pixels |
| | [patient-budgets](decisions/patient-budgets.md) | A lifetime budget per patient |
| Studies | [feasibility-counts](decisions/feasibility-counts.md) | Counting cases before a study |
| | [evaluation-jobs](decisions/evaluation-jobs.md), [subgroups](decisions/subgroups.md) | A job that only evaluates; results by sex, age and view |
| | [tracking](decisions/tracking.md) | MLflow and TensorBoard get a copy of the history |
| Operations | [certificates-and-membership](decisions/certificates-and-membership.md) | Identities, the roster, renewal |
| | [local-launcher](decisions/local-launcher.md) | No orphans and no port races |
| | [interrupted-maintenance](decisions/interrupted-maintenance.md), [revocation-and-joining](decisions/revocation-and-joining.md) | Commands that apply completely or not at all; keys |
| | [site-control](decisions/site-control.md), [health-verdict](decisions/health-verdict.md) | What a site decides, and what operators see |
| | [released-formats](decisions/released-formats.md) | Fixtures of the release, and installation |
| | [staged-upgrade](decisions/staged-upgrade.md), [signed-addresses](decisions/signed-addresses.md) | Servers first; addresses in the roster |
| | [recovery-and-retention](decisions/recovery-and-retention.md), [status-gaps](decisions/status-gaps.md) | What `recover` and `prune` keep; what the status missed |
| | [late-jobs](decisions/late-jobs.md) | A late job is never healthy |
| | [one-live-format](decisions/one-live-format.md) | Hashes of stored bytes, frozen model formats, and no downgrade |
| | [read-errors](decisions/read-errors.md), [replica-lag](decisions/replica-lag.md), [unverified-logs](decisions/unverified-logs.md) | Failed reads; health by progress; hospitals compare each generation's log |
| | [declared-key-facts](decisions/declared-key-facts.md), [hubs-in-the-roster](decisions/hubs-in-the-roster.md) | Swap, key age and hubs are stated, not assumed |
| | [servers-follow-the-roster](decisions/servers-follow-the-roster.md) | How a moved server reaches every node, and its former machine is fenced |
| | [authority-succession](decisions/authority-succession.md) | Rotating and replacing the authority |
| | [dashboard-tokens](decisions/dashboard-tokens.md) | Dashboard tokens that end with an operator's key |
| | [rolling-upgrades](decisions/rolling-upgrades.md) | Upgrades without a common day |
| | [operators-tools](decisions/operators-tools.md) | The age of a backup, liveness probes, and tests of the alerts |
| Evidence | [fault-injection](decisions/fault-injection.md), [history-checker](decisions/history-checker.md) | The benchmark and its check |
| | [simulation](decisions/simulation.md), [simulating-many-jobs](decisions/simulating-many-jobs.md) | The daemons on virtual time, and the faults that it found |
| | [separate-machines](decisions/separate-machines.md), [soak](decisions/soak.md) | Real power loss, and hours of rounds |
| | [independent-check](decisions/independent-check.md), [traffic-check](decisions/traffic-check.md) | Every promise against recorded traffic, once and as a lasting test |
| | [auditor-evidence](decisions/auditor-evidence.md) | What an auditor can verify |
| | [code-review](decisions/code-review.md) | What a full reading found after all tests passed |
| | [exhaustive-search](decisions/exhaustive-search.md) | Interleavings of three replicas |
| | [proof-check](decisions/proof-check.md), [privacy-check](decisions/privacy-check.md), [deployment-check](decisions/deployment-check.md) | Checks by models that did not write the code |
| | [recovery-property](decisions/recovery-property.md), [summarized-histories](decisions/summarized-histories.md) | Liveness with a rate; a check in shards |
| | [independent-check-0.3](decisions/independent-check-0.3.md), [privacy-check-0.3](decisions/privacy-check-0.3.md), [changed-tests](decisions/changed-tests.md) | The same for 0.3.0, and a verdict on each changed test |
| | [independent-check-0.5](decisions/independent-check-0.5.md), [privacy-check-0.5](decisions/privacy-check-0.5.md) | The same for 0.5.0 |
| | [changed-servers-check](decisions/changed-servers-check.md) | The same for changed servers; why a growth waits for the hospitals |
| | [rules-and-proofs](decisions/rules-and-proofs.md) | Rules and one example per page of the manual; the details that left it |
| | [leads](decisions/leads.md) | Suspicions that nobody has tested |
| | [two-delays-without-a-bug](decisions/two-delays-without-a-bug.md) | A lost first round with 1,000 hospitals, and a gap during a shrinking |
| | [unmerged-branch](decisions/unmerged-branch.md) | What was taken from a branch that failed CI |
| Speed | [round-roofline](decisions/round-roofline.md) | Where a round's time goes, and what each change gained |
| | [scaling-beyond-400](decisions/scaling-beyond-400.md) | 1,000 hospitals, and networks that lack most links |
| | [aggregators](decisions/aggregators.md), [cpu-per-update](decisions/cpu-per-update.md), [round-cpu](decisions/round-cpu.md) | Beyond one event loop; the CPU time of an update |
| | [cpu-structure](decisions/cpu-structure.md) | Wakeups, key calls and the leader's thread; why 33 ms per update is out of reach |
| | [losses-against-0.4.0](decisions/losses-against-0.4.0.md) | Why `field_network` and `crashes` had become slower |
| | [figures-0.5](decisions/figures-0.5.md), [figures-0.4](decisions/figures-0.4.md) | Every timed run of 0.5.0; the figures of earlier releases |
| 0.6.0 | [catch-up-before-the-vote](decisions/catch-up-before-the-vote.md) | A replica catches up before it votes |
| | [where-the-time-goes](decisions/where-the-time-goes.md) | Phases, tails and waits with 1,200 hospitals on one machine |
| | [cost-of-the-0.6-fixes](decisions/cost-of-the-0.6-fixes.md) | What the fixes of 0.6.0 cost |
| | [flow-control](decisions/flow-control.md) | Flow control and order on shared connections |
| | [job-error-boundaries](decisions/job-error-boundaries.md) | Where a job's error ends |
| | [patient-aliases](decisions/patient-aliases.md) | Recognizing the hashes of 0.5.0 after a change of the spelling rule |
| | [queued-jobs-after-recovery](decisions/queued-jobs-after-recovery.md) | Queued jobs after a recovery |
| | [repeated-statistic](decisions/repeated-statistic.md) | A lost feature statistic comes from the sites' models, or from the same sum |
| | [shared-data-sets](decisions/shared-data-sets.md) | Several ledgers in one data set |
| | [unlisted-findings](decisions/unlisted-findings.md) | Comparing the meaning of labels without reading records |
| | [check-of-age-comparison](decisions/check-of-age-comparison.md), [check-of-archived-costs-and-round-ids](decisions/check-of-archived-costs-and-round-ids.md), [check-of-budgets](decisions/check-of-budgets.md), [check-of-calibration-flower-and-import-fixes](decisions/check-of-calibration-flower-and-import-fixes.md), [check-of-clients-and-connectors](decisions/check-of-clients-and-connectors.md), [check-of-closed-round-witnesses](decisions/check-of-closed-round-witnesses.md), [check-of-core-under-upgrade](decisions/check-of-core-under-upgrade.md), [check-of-dashboard-access-and-operators-commands](decisions/check-of-dashboard-access-and-operators-commands.md), [check-of-denials-and-repeated-studies](decisions/check-of-denials-and-repeated-studies.md), [check-of-earlier-examples](decisions/check-of-earlier-examples.md), [check-of-figures-and-continuations](decisions/check-of-figures-and-continuations.md), [check-of-five-triggers](decisions/check-of-five-triggers.md), [check-of-four-caveats](decisions/check-of-four-caveats.md), [check-of-further-findings](decisions/check-of-further-findings.md), [check-of-gaps-cohorts-and-auprcs](decisions/check-of-gaps-cohorts-and-auprcs.md), [check-of-grants-and-nonces](decisions/check-of-grants-and-nonces.md), [check-of-harness-and-simulation-tests](decisions/check-of-harness-and-simulation-tests.md), [check-of-imports-and-counts](decisions/check-of-imports-and-counts.md), [check-of-job-log](decisions/check-of-job-log.md), [check-of-key-replies-and-staging](decisions/check-of-key-replies-and-staging.md), [check-of-later-planner-fixes](decisions/check-of-later-planner-fixes.md), [check-of-models-and-figures](decisions/check-of-models-and-figures.md), [check-of-moves-and-upgrades](decisions/check-of-moves-and-upgrades.md), [check-of-negatives-and-new-patients](decisions/check-of-negatives-and-new-patients.md), [check-of-patient-ids-and-splits](decisions/check-of-patient-ids-and-splits.md), [check-of-planner-fixes](decisions/check-of-planner-fixes.md), [check-of-power-failures-and-histories](decisions/check-of-power-failures-and-histories.md), [check-of-recovery](decisions/check-of-recovery.md), [check-of-repeats-and-consent](decisions/check-of-repeats-and-consent.md), [check-of-replication-fixes](decisions/check-of-replication-fixes.md), [check-of-replication](decisions/check-of-replication.md), [check-of-reply-encryption](decisions/check-of-reply-encryption.md), [check-of-revoked-tokens-and-repeated-starts](decisions/check-of-revoked-tokens-and-repeated-starts.md), [check-of-schedules-and-squashed-scores](decisions/check-of-schedules-and-squashed-scores.md), [check-of-sent-records-and-trunks](decisions/check-of-sent-records-and-trunks.md), [check-of-short-rows-and-pinned-sources](decisions/check-of-short-rows-and-pinned-sources.md), [check-of-site-and-enrolment-fixes](decisions/check-of-site-and-enrolment-fixes.md), [check-of-site-decisions](decisions/check-of-site-decisions.md), [check-of-site-settings-and-imports](decisions/check-of-site-settings-and-imports.md), [check-of-sixteen-earlier-fixes](decisions/check-of-sixteen-earlier-fixes.md), [check-of-slow-disks-and-clients](decisions/check-of-slow-disks-and-clients.md), [check-of-snapshots-and-links](decisions/check-of-snapshots-and-links.md), [check-of-stalls](decisions/check-of-stalls.md), [check-of-strict-tests-and-key-replies](decisions/check-of-strict-tests-and-key-replies.md), [check-of-study-calls-and-classes](decisions/check-of-study-calls-and-classes.md), [check-of-the-added-fields](decisions/check-of-the-added-fields.md), [check-of-the-copies-added-file](decisions/check-of-the-copies-added-file.md), [check-of-the-final-histories](decisions/check-of-the-final-histories.md), [check-of-the-holders-counter](decisions/check-of-the-holders-counter.md), [check-of-the-save-quorum](decisions/check-of-the-save-quorum.md), [check-of-the-synthetic-run](decisions/check-of-the-synthetic-run.md), [check-of-the-upgrade-and-dashboard](decisions/check-of-the-upgrade-and-dashboard.md), [check-of-the-witness-limits](decisions/check-of-the-witness-limits.md), [check-of-tokens-and-joins](decisions/check-of-tokens-and-joins.md), [check-of-trunk-turns-and-locks](decisions/check-of-trunk-turns-and-locks.md), [check-of-upgrade-and-audit-log](decisions/check-of-upgrade-and-audit-log.md) | Checks of the fixes and of changed tests, by models that did not write them |

## Switches that are off by default

| Switch | Entry |
|---|---|
| `rounds.scheme = "graph"`, `rounds.graph_degree` | [key-cost](decisions/key-cost.md) |
| `job.bits` of 4 or 2, `job.coordinate_fraction` below 1 | [compression](decisions/compression.md) |
| `job.control_variates`, `privacy.enabled = false` | [leakage-defence](decisions/leakage-defence.md) |
| `job.optimizer` other than `momentum` | [private-head](decisions/private-head.md) |
| `key.initial_age_s` | [key-pools](decisions/key-pools.md) |
| `standard_only` | [standard-only-devices](decisions/standard-only-devices.md) |
| An ONNX or timm backbone; a plug-in trainer | [backbones](decisions/backbones.md); [plugin-trainers](decisions/plugin-trainers.md) |
