# Journal

One file per key decision: the problem, the options with their numbers, what failed, and why one was chosen. The figures
are those of the time; [docs/performance.md](../docs/performance.md) has the current ones.

| Area | Entry | Decides |
|---|---|---|
| Start | [key-cost](key-cost.md) | Complete graph, sparse graph or striping: what a round costs in key |
| | [baseline](baseline.md) | The commit that speed is measured against |
| | [figures-0.1](figures-0.1.md), [figures-0.2](figures-0.2.md) | The figures of earlier releases |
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
| | [overload](overload.md), [failover-timeline](failover-timeline.md) | Keeping the leader when everything is slow; where a failover's time goes |
| Learning | [private-head](private-head.md) | A head that learns under noise |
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
| | [class-contrast](class-contrast.md) | Hiding a case mix from forged models, and the estimates that remain |
| | [centering-probe](centering-probe.md), [constant-rate](constant-rate.md) | A probe before centering; the step under the hospital bound |
| | [label-policy](label-policy.md) | Labels that mean the same at every site |
| Operations | [certificates-and-membership](certificates-and-membership.md) | Identities, the roster, renewal |
| | [local-launcher](local-launcher.md) | No orphans and no port races |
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
| | [leads](leads.md) | Suspicions that nobody has tested |
| | [unmerged-branch](unmerged-branch.md) | What was taken from a branch that failed CI |
| Speed | [round-roofline](round-roofline.md) | Where a round's time goes, and what each change gained |
| | [scaling-beyond-400](scaling-beyond-400.md) | 1,000 hospitals, and networks that lack most links |
| | [aggregators](aggregators.md), [cpu-per-update](cpu-per-update.md), [round-cpu](round-cpu.md) | Beyond one event loop; the CPU time of an update |

## Bugs of 0.3.0

One file per bug, and per bug that a fix caused. The README lists those that are still open.

- [A 16-bit color PNG lost its low byte](16-bit-color-png.md)
- [A job command that had timed out ran later](abandoned-job-command-ran-later.md)
- [`--absent` made a label negative beside a column with a similar name](absent-label-with-similar-column.md)
- [The replica that missed a recovery overwrote the newest log](absent-replica-and-one-old-disk.md)
- [A PNG file with several frames was accepted](animated-png.md)
- [A backup failed during a prune, and for a read-only operator](backup-during-prune.md)
- [A backup did not report its damaged copy of a job's first model](backup-ignored-damaged-job-model.md)
- [One backup of a restored log blocked its directory](backup-of-replaced-leader-entries.md)
- [A report from a backup said that no hospital was missing](backup-report-without-roster.md)
- [One site's broken uploads moved the leadership](broken-uploads-moved-the-leadership.md)
- [A replica without room for a checkpoint counted as healthy](checkpoint-larger-than-free-space.md)
- [`job wait` and `job stop` followed whichever job was current](command-followed-another-job.md)
- [`move-coordinator` undid a concurrent change](concurrent-coordinator-move.md)
- [ONNX, `predict` and the report disagreed for a confident model](confident-model-answers.md)
- [A job update left a stale control variate](control-variates-after-update.md)
- [Costs that only a hospital's own ledger has](costs-lost-with-a-ledger.md)
- [One flipped bit in `consent.json` cancelled a refusal](damaged-consent-file.md)
- [A damaged cache gave wrong features in every later import](damaged-embedding-cache.md)
- [A damaged control variate spoiled the model](damaged-feedback.md)
- [A flipped bit gave a read-only operator full access](damaged-issued-certificate.md)
- [One flipped bit in `jobs.json` gave a wrong export, which a prune made permanent](damaged-job-index.md)
- [A damaged JPEG file was accepted](damaged-jpeg.md)
- [A damaged ledger was accepted, and a restored one was not shown](damaged-ledger.md)
- [One damaged file excluded a hospital, or hid all of its jobs](damaged-site-files.md)
- [The dashboard mixed the leader's figures with an older history](dashboard-mixed-sources.md)
- [A device with a status but no deliveries stopped all rounds](device-refuses-deliveries.md)
- [Pads were used twice after a key device's restore](device-restore-key-reuse.md)
- [A DICOM header that contradicted its JPEG stream gave scrambled pixels](dicom-header-against-stream.md)
- [`doctor` at the authority hid the sites' expiring certificates](doctor-hid-expiring-certificates.md)
- [`doctor` passed a data set that the hospital then refused](doctor-passed-unknown-label-policy.md)
- [A stopping key server kept overdue copies, and its limit on copies could be exceeded](draining-key-server.md)
- [A label column whose cells were all invalid was dropped](dropped-label-column.md)
- [Error feedback spent budget that a restored ledger missed](error-feedback-undercount.md)
- [A restarted coordinator could not join etcd while another one was paused](etcd-join-with-absent-member.md)
- [An expired operator certificate still signed jobs](expired-operator-signature.md)
- [A `site resume` that had failed took effect at the next start](failed-command-applied-later.md)
- [A site never stored a job's last model once its signer's key was replaced](final-model-after-key-replacement.md)
- [After an upgrade between jobs, every hospital reported a problem](finished-job-reported-as-problem.md)
- [Flower exports held negative variances](flower-negative-variances.md)
- [An old copy of the authority undid a removal](forked-rosters.md)
- [Sites with different frozen tensors trained different networks](frozen-tensors-differed.md)
- [The wait for absent hospitals grew while others dropped out](growing-wait-for-absent-sites.md)
- [SIGTERM during a paced round crashed a hospital](hospital-crash-on-sigterm.md)
- [An import hung after a worker's death, or after Ctrl-C](import-hang.md)
- [A mistyped option of `api.import_data` destroyed the previous data set](import-option-destroyed-data-set.md)
- [The job index kept its own account of a job](job-index-own-account.md)
- [An ONNX export's recipe for preprocessing was wrong for large JPEG files](jpeg-preprocessing-recipe.md)
- [A replica that missed a prune deleted its only model](lagging-replica-deleted-its-model.md)
- [A restarted coordinator did not know that its last entry was committed](last-commit-forgotten.md)
- [Copying an authority's files over a bundle accepted weaker limits](limits-overwritten-by-copy.md)
- [Entries in the page cache counted as stored](log-in-page-cache-only.md)
- [A recovery undid a lowered epsilon](lost-revision.md)
- [A returning coordinator deleted the aggregates of the rounds that a recovery had dropped](lost-rounds-deleted-by-another-log.md)
- [A restarted hospital was never invited while another had no key](low-weight-site-never-invited.md)
- [A resumed snapshot of a hospital's memory repeats its pads](memory-snapshots.md)
- [The modality column overrode DICOM](modality-column-against-dicom.md)
- [Two defects of a module passed its checks](module-defects-behind-a-gate.md)
- [A module's time or memory limit zeroed a whole sum](module-failure-zeroes-sum.md)
- [A module that applied one layer twice crashed the loader](module-with-reused-layer.md)
- [`move-coordinator` failed for the leader](moved-leader-unreachable.md)
- [Findings that differed only by `<` and `>` were merged](names-that-differ-by-symbols.md)
- ["Non-COVID pneumonia" was a negative for pneumonia](negation-of-another-finding.md)
- [After a removal, `join` refused every newcomer](newcomer-refused-after-removal.md)
- [An old log replaced intact disks](old-log-replaced-intact-disks.md)
- [An ONNX backbone mixed the images of a batch](onnx-backbone-mixes-images.md)
- [Patients were merged, or counted twice](patient-identity.md)
- [`--patient-pattern` with two groups took the last](patient-pattern-with-two-groups.md)
- [A site listed a paused job as stopped](paused-job-listed-as-stopped.md)
- [A running hospital's plug-in after its files changed](plugin-after-site-changes.md)
- [A site whose Flower client had other tensors than the job was not refused](plugin-tensors-differed.md)
- [`predict` skipped TIFF files silently](predict-skips-other-formats.md)
- [One site's failed device made every device count as unreachable](probe-of-a-failed-peer.md)
- [A promise hid an empty disk from `padsum recover`](promise-hid-an-empty-disk.md)
- [A proxy that answered 204 left a site without key](proxy-status-for-key-servers.md)
- [An earlier job's lost model makes every prune fail](prune-after-a-lost-model.md)
- [`padsum prune` freed nothing on full disks, or after a restore](prune-freed-nothing.md)
- [An import into an existing directory was readable by every user](readable-data-set.md)
- [`padsum recover` kept another log than it listed](recover-kept-another-log-than-it-listed.md)
- [`padsum recover` omitted losses, misdated the log, and acted on a healthy cluster](recover-omitted-and-misdated-losses.md)
- [A recovery could continue from a log whose model nobody could rebuild](recovered-log-without-model.md)
- [A recovery to before centering degrades the whole job](recovery-before-centering.md)
- [A recovery hid spent budget and reused job numbers](recovery-hides-spent-budget.md)
- [A recovery replaces a site's finished model with an earlier one (open)](recovery-replaces-site-model.md)
- [Five seconds of status 503 stopped training for ten minutes](reduced-key-size.md)
- [After `site leave`, `site refuse` refused an earlier job](refusal-after-leaving.md)
- [On a nearly full disk, `site refuse` refused the previous job](refusal-of-the-previous-job.md)
- [A refused job change was committed later, and a committed one was reported as failed](refused-job-change-was-committed.md)
- [A new import moved patients between splits](reimport-moves-patients.md)
- [Lost centering rounds multiplied every later step](repeated-centering-step.md)
- [Repeating an interrupted `member` command failed or applied twice](repeated-member-commands.md)
- [Coordinators that ran but hung stopped the rounds](replicas-that-run-but-hang.md)
- [The check before a restart passed a bundle that could not start](restart-check-gaps.md)
- [A restart loop erased a node's audit log](restart-loop-erased-audit-log.md)
- [`padsum restore` deleted a backup in `data/restore`](restore-deleted-its-backup.md)
- [A suspended hospital sent a result after its pads had expired](result-sent-after-pad-expiry.md)
- [A removed coordinator kept writing to etcd](revoked-coordinator-in-etcd.md)
- [A revoked hospital key got a session through a follower](revoked-key-through-a-follower.md)
- [A revoked operator had full access after a restore](revoked-operator-after-restore.md)
- [Less weight per hospital in a large roster](roster-weight.md)
- [A recovery committed a round whose aggregate was on no disk](round-committed-without-its-aggregate.md)
- [Rows for `test/1.png` labelled `train/1.png`](rows-of-a-sibling-directory.md)
- [A site that had started on a full disk was "stopped" in its own status](running-site-shown-as-stopped.md)
- [`site sent` omitted some saved rounds](saved-rounds-missing-from-record.md)
- [A secondary diagnosis was dropped](second-column-of-findings.md)
- [Concatenated tables got swapped labels](second-header-with-other-columns.md)
- [A second forced recovery ranked below the first, and round IDs could repeat](second-recovery-ranked-below-the-first.md)
- [Limits on the accuracy of one job with fresh noise](seeded-accuracy-tests.md)
- [Shares left before their records were on disk](share-sent-before-its-record.md)
- [A restored device's short replay masked two updates](shifted-replay.md)
- [A Unicode minus after a finding was a positive](sign-after-a-finding.md)
- [A simulation's trace depended on earlier tests](simulation-process-state.md)
- [After a crash, a site went back to an older model than it had shown](site-model-rollback.md)
- [Restarts of the coordinators spent an absent site's budget](skipped-ids-charged-to-all.md)
- [Coordinators behind slow or partly dead names](slow-name-resolution.md)
- [A slow plug-in spent a job on noise](slow-plugin-sends-noise.md)
- [In a small federation, every round waited for the slowest site's training](slow-site-sets-the-pace.md)
- [One slow upload stopped a key-limited job for good](slow-upload-outlasts-key.md)
- [Ledgers that missed uploads](spent-budget.md)
- [A leader with a hung disk answered with old counters](stale-status-on-slow-disk.md)
- [A suspended hospital uploaded an update older than `max_staleness_s`](stale-update-after-suspension.md)
- [With hung disks at two sites, a stall never became critical](stall-never-critical.md)
- [SIGTERM lost the open rounds if the successor stopped too](stopping-leader-lost-rounds.md)
- [One stray quote discarded the rest of a label file](stray-quote-in-a-table.md)
- [Key with a stuck bit masked updates](stuck-bit-in-short-deliveries.md)
- [A module with a `TransformerEncoderLayer` could not be exported](transformer-layer-export.md)
- [`normal?` was a certain positive](uncertain-normal.md)
- [Without a leader, a round on one disk was shown as saved](unconfirmed-round-shown-as-saved.md)
- [The two ends of a link expired its key at different times](unequal-key-ages.md)
- [`padsum plan` read the column `KeyRateKbps` as bytes per second](unit-inside-a-header-word.md)
- [Unlabelled images became positive for class 0](unlabelled-class-index.md)
- [The dashboard's port buffered 2 MB per connection](unlimited-dashboard-requests.md)
- [A `--metadata` table that matched nothing was ignored](unmatched-metadata-table.md)
- [An image whose finding was `pending` was a negative](unread-image-was-negative.md)
- [New bundle directories were not synced](unsynced-bundle-directories.md)
- [`init` and `doctor` passed federations that could never save a round](unusable-federation-files.md)
- [An update left the site after a pause, a refusal or a departure](update-sent-after-decision.md)
- [An updated job lost its best version or its test](updated-job-loses-best.md)
- [A paused site sent updates while its bundle was unavailable](vanished-decisions.md)
- [`padsum verify` reported violations for a correct deployment](verify-false-violations.md)
- [`padsum verify` reported promises as held without their evidence](verify-without-evidence.md)
- [The hospitals' veto was ignored after a key replacement](veto-under-a-replaced-key.md)
- [The way back stalled, and readmitted a removed hospital](way-back-steps.md)
- [A lying leader could withhold a revocation](withheld-revocation.md)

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
