# Journal

One file per key decision: the problem, the options with their numbers, what failed, and why one was chosen. The figures
are those of the time; [docs/performance.md](../docs/performance.md) has the current ones.

| Area | Entry | Decides |
|---|---|---|
| Start | [key-cost](key-cost.md) | Complete graph, sparse graph or striping: what a round costs in key |
| | [baseline](baseline.md) | The commit that speed is measured against |
| Masking | [field-and-packing](field-and-packing.md) | The prime, and how key bytes become symbols |
| | [masking-arithmetic](masking-arithmetic.md) | Exact, fast arithmetic in NumPy |
| | [participant-selection](participant-selection.md) | Which list a round closes with |
| | [privacy-argument](privacy-argument.md) | What writing out the proof found |
| | [narrow-field](narrow-field.md), [pad-sampling](pad-sampling.md) | A field as narrow as the sum, and pads for any prime |
| | [faulty-hospitals](faulty-hospitals.md) | Tags that locate wrong symbols within the round |
| | [suspect-search](suspect-search.md) | Random exclusion of hospitals that spoil sums |
| Rounds | [lying-coordinator](lying-coordinator.md) | Signatures, boot nonces, and blame for a broken hospital |
| | [round-timeouts](round-timeouts.md) | How long a phase waits |
| | [leader-discovery](leader-discovery.md) | A connection to every coordinator; second copies of a hospital |
| | [slow-lines](slow-lines.md) | Deadlines that follow bytes; chunks |
| | [overlapping-rounds](overlapping-rounds.md) | When overlap helps, and when it harms |
| | [linear-control](linear-control.md) | A nonce commitment and MACs instead of signatures |
| | [data-path](data-path.md) | Aggregators on many machines |
| Scheduling | [striped-scheduling](striped-scheduling.md) | Holders and skips on uneven links |
| | [spares](spares.md) | How many spare holders |
| | [readiness](readiness.md) | Waiting for hospitals before a round |
| | [spanning-planner](spanning-planner.md) | Spanning groups, the linear program, and why key is not relayed |
| | [quorum-scheduler](quorum-scheduler.md) | One rule each for waiting, spares and overlap; replaces spares and readiness |
| Key delivery | [key-pools](key-pools.md) | Pools, voiding and silent key servers |
| | [key-delivery-speed](key-delivery-speed.md) | Batch calls beside the standard ones |
| | [standard-only-devices](standard-only-devices.md) | Devices without extensions |
| | [key-buffering](key-buffering.md), [key-health-tests](key-health-tests.md) | Small, slow and stuck devices |
| | [failed-links](failed-links.md), [directional-stock](directional-stock.md) | Links that fail at one end; a pool per direction |
| | [key-server-sharding](key-server-sharding.md) | Which server has a link |
| Replication | [replica-recovery](replica-recovery.md) | Why etcd's data is disposable; witnesses |
| | [leader-failure-detection](leader-failure-detection.md) | Failover without false alarms |
| | [log-files](log-files.md) | Segments, blobs, backup and pruning |
| | [replica-machine](replica-machine.md), [etcd-versions](etcd-versions.md) | One state machine without I/O; which etcd |
| | [hospital-veto](hospital-veto.md) | Why hospitals never approve a log |
| | [handover](handover.md), [etcd-without-fsync](etcd-without-fsync.md) | Leaders and disks that are slow |
| | [catch-up](catch-up.md) | Copying a long log |
| Learning | [private-head](private-head.md) | A head that learns under noise |
| | [overload](overload.md), [failover-timeline](failover-timeline.md) | Keeping the leader when everything is slow; where a failover's time goes |
| | [leakage-defence](leakage-defence.md) | Noise against differences between sums |
| | [compression](compression.md) | Fewer coordinates, not fewer bits |
| | [federated-evaluation](federated-evaluation.md) | AUC from noisy sums |
| | [stale-updates](stale-updates.md) | Updates from slow sites |
| | [backbones](backbones.md), [data-import](data-import.md), [plugin-trainers](plugin-trainers.md) | Own images and models |
| | [hospital-statistics](hospital-statistics.md), [signed-jobs-and-budget](signed-jobs-and-budget.md) | Hiding a hospital's prevalences; who sets the noise |
| | [public-weights](public-weights.md) | A rejected defence against coordinators that repeat rounds |
| | [coarse-step](coarse-step.md) | How finely noise must be resolved |
| | [dicom-pipeline](dicom-pipeline.md), [label-tables](label-tables.md) | Input that was misread |
| | [torch-modules](torch-modules.md), [final-evaluation](final-evaluation.md), [onnx-export](onnx-export.md) | From an own model to a result |
| | [patient-independence](patient-independence.md), [training-time](training-time.md) | What a forged model or a clock learns of a patient |
| | [balanced-statistics](balanced-statistics.md), [weight-limit](weight-limit.md) | Statistics without class counts; equal weights in a list |
| | [calibration](calibration.md), [balanced-training](balanced-training.md) | A likelihood ratio; winning back accuracy |
| Operations | [certificates-and-membership](certificates-and-membership.md) | Identities, the roster, renewal |
| | [local-launcher](local-launcher.md) | No orphans and no port races |
| | [class-contrast](class-contrast.md) | Hiding a case mix from forged models, and the estimates that remain |
| | [centering-probe](centering-probe.md), [constant-rate](constant-rate.md) | A probe before centering; the step under the hospital bound |
| | [label-policy](label-policy.md) | Labels that mean the same at every site |
| | [interrupted-maintenance](interrupted-maintenance.md), [revocation-and-joining](revocation-and-joining.md) | Commands that apply completely or not at all; keys |
| | [site-control](site-control.md), [health-verdict](health-verdict.md) | What a site decides, and what operators see |
| | [released-formats](released-formats.md) | Fixtures of the release, and installation |
| | [staged-upgrade](staged-upgrade.md), [signed-addresses](signed-addresses.md) | Servers first; addresses in the roster |
| | [recovery-and-retention](recovery-and-retention.md), [status-gaps](status-gaps.md) | What `recover` and `prune` keep; what the status missed |
| Evidence | [fault-injection](fault-injection.md), [history-checker](history-checker.md) | The benchmark and its check |
| | [simulation](simulation.md) | The daemons on virtual time, and the faults that it found |
| | [separate-machines](separate-machines.md), [soak](soak.md) | Real power loss, and hours of rounds |
| | [independent-check](independent-check.md) | Every promise against recorded traffic |
| | [code-review](code-review.md) | What a full reading found after all tests passed |
| | [exhaustive-search](exhaustive-search.md) | Interleavings of three replicas |
| | [proof-check](proof-check.md), [privacy-check](privacy-check.md), [deployment-check](deployment-check.md) | Checks by models that did not write the code |
| | [recovery-property](recovery-property.md), [summarized-histories](summarized-histories.md) | Liveness with a rate; a check in shards |
| | [independent-check-0.3](independent-check-0.3.md), [privacy-check-0.3](privacy-check-0.3.md), [changed-tests](changed-tests.md) | The same for 0.3.0, and a verdict on each changed test |
| Speed | [round-roofline](round-roofline.md) | Where a round's time goes, and what each change gained |
| | [scaling-beyond-400](scaling-beyond-400.md) | 1,000 hospitals, and networks that lack most links |
| | [aggregators](aggregators.md), [cpu-per-update](cpu-per-update.md), [round-cpu](round-cpu.md) | Beyond one event loop; the CPU time of an update |

## Switches that are off by default

| Switch | Entry |
|---|---|
| `rounds.scheme = "graph"`, `rounds.graph_degree` | [key-cost](key-cost.md) |
| `job.bits` of 4 or 2, `job.coordinate_fraction` below 1 | [compression](compression.md) |
| `job.control_variates`, `privacy.enabled = false` | [leakage-defence](leakage-defence.md) |
| `job.optimizer` other than `momentum` | [private-head](private-head.md) |
| `key.initial_age_s` | [key-pools](key-pools.md) |
| `standard_only` | [standard-only-devices](standard-only-devices.md) |
| An ONNX or timm backbone; a plug-in trainer | [backbones](backbones.md); [plugin-trainers](plugin-trainers.md) |
