# Bugs

One file per bug, and per bug that a fix caused. A file describes its own time: what it calls open may since have been fixed, or documented as a limit.
The project's [README](../../README.md#known-issues) lists the bugs that are open today.

- [A 16-bit color PNG lost its low byte](16-bit-color-png.md)
- [A job command that had timed out ran later](abandoned-job-command-ran-later.md)
- [`--absent` made a label negative beside a column with a similar name](absent-label-with-similar-column.md)
- [The replica that missed a recovery overwrote the newest log](absent-replica-and-one-old-disk.md)
- [Sites that had missed the lost rounds left repeated centering no weight](absent-sites-spoiled-repeated-centering.md)
- [A job that "fits the key links" saved no round](accepted-job-never-runs.md)
- [An added operator became the signer](added-operator-became-the-signer.md)
- [Two alerts fired on a healthy federation](alerts-on-a-healthy-federation.md)
- [Two jobs with one encoder attempted its statistic at the same time](aliased-statistics-were-released-at-once.md)
- [After a recovery, every hospital counted as left out](all-left-out-after-recovery.md)
- [A PNG file with several frames was accepted](animated-png.md)
- [API calls in several threads ended in a RuntimeError](api-threads-shared-a-set.md)
- [The AUPRC missed its interval for ties, heavy tails and far logits](auprc-missed-its-interval.md)
- [Four changes of the authority left members or jobs stranded](authority-changes-without-checks.md)
- [Three commands at the authority misled the operator](authority-commands-misled.md)
- [An ONNX backbone's channels-last output was averaged over the wrong axes](backbone-with-channels-last.md)
- [A backup failed during a prune, and for a read-only operator](backup-during-prune.md)
- [Every backup failed once an archived model was lost everywhere](backup-failed-on-a-lost-archived-model.md)
- [A backup failed if one follower's disk was dead](backup-from-a-dead-disk.md)
- [A backup did not report its damaged copy of a job's first model](backup-ignored-damaged-job-model.md)
- [One backup of a restored log blocked its directory](backup-of-replaced-leader-entries.md)
- [A report from a backup said that no hospital was missing](backup-report-without-roster.md)
- [`export --best` on small validation splits](best-version-on-small-splits.md)
- [One site's broken uploads moved the leadership](broken-uploads-moved-the-leadership.md)
- [On a slow line, each message waited for 0.5 MB of another job's data](buffers-delay-small-jobs.md)
- [A burst of connections at one port ended handshakes at another](burst-at-one-port-ended-handshakes.md)
- [The cache held an unkeyed hash of each DICOM patient ID](cache-held-unkeyed-patient-ids.md)
- [A cancelled connection logged "Fatal error on SSL protocol"](cancelled-connection-logged-a-traceback.md)
- [An entry whose write had been cancelled was overwritten without a copy](cancelled-write-was-not-archived.md)
- [The simulation's checker forgot rounds that a recovery had kept](checker-forgot-saved-rounds.md)
- [A replica without room for a checkpoint counted as healthy](checkpoint-larger-than-free-space.md)
- [The check for inverted classes refused correct imports, and missed two inversions](class-check-refused-synonyms.md)
- [A clock that was ahead cost a second recovery](clock-ahead-cost-second-recovery.md)
- [After a clock was set back, an old bundle forgot a refusal](clock-step-forgot-refusal.md)
- [A table's code meaning excluded frontal images](code-meaning-excluded-frontal-images.md)
- [A command after the loss of `site.toml` changed other settings](command-after-lost-settings-file.md)
- [`job wait` and `job stop` followed whichever job was current](command-followed-another-job.md)
- [Four commands misdescribed a job or a value](commands-misdescribed-a-job.md)
- [`prune` and `job wait` trusted an old log](commands-trusted-an-old-log.md)
- [`cluster-version --commit` advised an option that it lacks](commit-advised-an-option-that-it-lacks.md)
- [The commit of a cluster version left needed hospitals behind](commit-left-needed-hospitals-behind.md)
- [The commit of a cluster version trusted a former leader's report](commit-trusted-former-leaders-report.md)
- [A completed transaction was merged again after a power failure](completed-transaction-was-replayed.md)
- [`bronchopneumonia` was a negative for pneumonia](compound-finding-was-negative.md)
- [`move-coordinator` undid a concurrent change](concurrent-coordinator-move.md)
- [ONNX, `predict` and the report disagreed for a confident model](confident-model-answers.md)
- [`site confirm-ledger` as root kept the daemon from starting](confirmation-by-root-blocked-the-daemon.md)
- [A healthy hospital stayed out of all rounds after congestion](congested-hospital-stays-out.md)
- [Connection resets failed the start of a large job](connection-reset-failed-large-start.md)
- [The continuation after a recovery did not name its epsilon](continuation-hid-lost-epsilon.md)
- [A printed continuation trained uncentered, or failed](continuation-was-uncentered-or-failed.md)
- [Sites' views and label maps were never compared](contradicting-views-and-label-maps.md)
- [The manual contradicted itself](contradictions-in-the-manual.md)
- [A job update left a stale control variate](control-variates-after-update.md)
- [Costs that only a hospital's own ledger had](costs-lost-with-a-ledger.md)
- [The 33rd count in a row took the default labels](count-forgot-the-latest-labels.md)
- [A count answered "no case" for a finding that the sites had](count-missed-another-spelling.md)
- [A count read another data set, and counted hospitals below the limit](count-of-other-data-and-partial-answers.md)
- [Hospitals with intact disks verified a log that lacked their last round](crashed-witnesses-verified-an-old-log.md)
- [Damage that made a computation raise was not named](damage-behind-an-exception.md)
- [One damaged log entry blocked every export from a backup](damaged-backup-blocked-every-export.md)
- [One flipped bit in `consent.json` cancelled a refusal](damaged-consent-file.md)
- [A damaged cache gave wrong features in every later import](damaged-embedding-cache.md)
- [A damaged control variate spoiled the model](damaged-feedback.md)
- [A flipped bit gave a read-only operator full access](damaged-issued-certificate.md)
- [One flipped bit in `jobs.json` gave a wrong export, which a prune made permanent](damaged-job-index.md)
- [A damaged JPEG file was accepted](damaged-jpeg.md)
- [A damaged ledger was accepted, and a restored one was not shown](damaged-ledger.md)
- [A replica never joined if the log that a recovery gave up had a damaged segment](damaged-log-blocked-a-join.md)
- [Damaged lossless JPEG data in a DICOM file was accepted](damaged-lossless-jpeg.md)
- [A damaged patient record let an import move patients](damaged-patient-record.md)
- [A damaged PNG file was accepted](damaged-png.md)
- [One flipped bit in an old line of `sent.jsonl` kept a site from starting](damaged-sent-line-stopped-a-site.md)
- [One damaged file excluded a hospital, or hid all of its jobs](damaged-site-files.md)
- [The dashboard mixed the selected job with others](dashboard-mixed-jobs.md)
- [The dashboard mixed the leader's figures with an older history](dashboard-mixed-sources.md)
- [A data set that was damaged under a running daemon entered every round](data-set-damaged-under-the-daemon.md)
- [A decision before a site's first job had no copy](decision-before-the-first-job-had-no-copy.md)
- [A site sent the statistic after refusing it, and stored an unapproved revision](decisions-asked-too-early.md)
- [A deep module was refused on another instruction set](deep-module-was-refused-on-another-cpu.md)
- [Destroyed key was understated after a leader's crash](destroyed-key-understated.md)
- [A device that drops the unfetched keys of other links supplied hardly any key](device-drops-keys-of-other-links.md)
- [A device that drops unfetched keys gave no round](device-drops-unfetched-keys.md)
- [A key device for an added hospital blocked changes of the servers](device-of-added-hospital-blocked-moves.md)
- [A device with a status but no deliveries stopped all rounds](device-refuses-deliveries.md)
- [Pads were used twice after a key device's restore](device-restore-key-reuse.md)
- [A device that reported no stock never supplied a round](device-without-reported-stock.md)
- [A valid DICOM file with a diagonal pattern was refused as sheared](dicom-diagonal-pattern-refused.md)
- [A DICOM header that contradicted its JPEG stream gave scrambled pixels](dicom-header-against-stream.md)
- [A damaged JPEG precision in a DICOM file gave wrong pixels or a crash](dicom-jpeg-precision.md)
- [A DICOM file with `Rows` and `Columns` swapped was imported sheared](dicom-rows-and-columns-swapped.md)
- [One flipped bit in `Columns` gave a sheared image](dicom-width-beside-a-black-border.md)
- [A wrong `Columns` still passed with RLE or a black border](dicom-width-with-rle-or-border.md)
- [A DICOM file with a wrong `Columns` was imported sheared](dicom-with-a-wrong-width.md)
- [The lost files of a discarded job awaited repair for good](discarded-job-awaited-repair.md)
- [A site without its ledger counted nothing for a discarded job](discarded-job-counted-nothing.md)
- [Discarding a job hid earlier jobs without privacy](discarded-job-hid-unprotected-jobs.md)
- [Discarding a job charged every hospital for all earlier jobs](discarded-job-lost-participation.md)
- [`doctor` at the authority hid the sites' expiring certificates](doctor-hid-expiring-certificates.md)
- [`doctor` passed a data set that the hospital then refused](doctor-passed-unknown-label-policy.md)
- [A test of `doctor` hid the warnings of later tests](doctor-test-hid-later-warnings.md)
- [A stopping key server kept overdue copies, and its limit on copies could be exceeded](draining-key-server.md)
- [A draining queue kept the model of every finished job](draining-queue-keeps-models.md)
- [A label column whose cells were all invalid was dropped](dropped-label-column.md)
- [On a scarce shared pool, early replacements starved a link](early-replacement-starved-a-link.md)
- [Early stopping cut a Flower server's schedule short](early-stopping-cut-a-schedule.md)
- [Early stopping that demands large gains cut a schedule short](early-stopping-with-large-gains.md)
- [An edit reached a running Flower job](edit-reached-a-forked-call.md)
- [A coordinator with an empty disk inflated the rates of rounds](empty-disk-inflated-rates.md)
- [A lack of memory in the encoder crashed the process](encoder-crashes-without-memory.md)
- [A coordinator that holds its own keys could not be moved](enrolled-coordinator-could-not-move.md)
- [One enrolment let an old log pass](enrolment-let-old-log-pass.md)
- [The first round after an enrolment waited for the leader's reads](enrolment-waited-for-the-leaders-reads.md)
- [One wrong byte in the only newest log cost all later rounds](entries-behind-a-damaged-frame.md)
- [Error feedback spent budget that a restored ledger missed](error-feedback-undercount.md)
- [etcd's certificate hid that its coordinator's was expiring](etcd-certificate-hid-an-expiry.md)
- [After a failure of etcd, rounds waited for absent hospitals](etcd-failure-awaited-absent-hospitals.md)
- [A restarted coordinator could not join etcd while another one was paused](etcd-join-with-absent-member.md)
- [A killed version check ended a coordinator for good](etcd-version-check-killed.md)
- [An evaluation gave the AUC of nine hospitals as that of 22](evaluation-hid-failed-sites.md)
- [An evaluation omits the images with a further finding](evaluation-omits-hard-negatives.md)
- [An evaluation ran other code than the model's](evaluation-with-other-module-code.md)
- [`simulate_job` computed exact metrics from invalid scores](exact-metrics-of-invalid-scores.md)
- [A valid read-only operator hid another's expired certificate](expired-operator-beside-read-only.md)
- [An expired operator certificate still signed jobs](expired-operator-signature.md)
- [`export --best` advised `export --best`](export-advised-itself.md)
- [A model's own job started again without privacy](exported-job-lost-its-privacy.md)
- [An extended job exceeded a hospital's epsilon](extended-job-exceeded-hospital-epsilon.md)
- [Subgroups that an extension added had no results](extension-had-no-subgroups.md)
- [A `site resume` that had failed took effect at the next start](failed-command-applied-later.md)
- [A failed disk beside a returning coordinator stopped the rounds](failed-disk-beside-an-excluded-replica.md)
- [A holder that failed after the list lost every round](failed-holder-loses-every-round.md)
- [A job that the leader had paused for an error left the status healthy](failed-job-leaves-status-healthy.md)
- [A failed start of a large job left the disks "full"](failed-large-start-left-disks-full.md)
- [A failing `predict` spent the whole budget](failing-predict-spent-the-budget.md)
- [A false report of a lost update hid a real one](false-report-hid-a-lost-update.md)
- [`--set trainer_options.augment=False` was true](false-was-a-true-text.md)
- [A site never stored a job's last model once its signer's key was replaced](final-model-after-key-replacement.md)
- [A column of findings was ignored as history](finding-column-taken-for-history.md)
- [A revoked operator's finished job could not be signed again](finished-job-could-not-be-signed-again.md)
- [A site listed a finished job as stopped](finished-job-listed-as-stopped.md)
- [A finished job left the status degraded](finished-job-looked-degraded.md)
- [After an upgrade between jobs, every hospital reported a problem](finished-job-reported-as-problem.md)
- [A finished job without a reachable model was listed as running](finished-job-without-a-model-was-running.md)
- [A site counted as unreachable after the first break of its session](first-break-of-a-session-was-miscounted.md)
- [Just after a start, a job that fits a trunk was refused](first-rate-refused-a-job-on-a-trunk.md)
- [The status named a shortage while the devices' links were starting](first-rates-named-a-shortage.md)
- [At a hospital, `client_fn` ran before the fork](flower-client-created-before-the-fork.md)
- [A `client_fn` that runs once per process never trained](flower-client-function-ran-once.md)
- [One Flower client served a whole job](flower-client-reused.md)
- [Replaced Flower clients stayed in memory](flower-clients-stayed-in-memory.md)
- [A `get_parameters` that takes only keywords failed `job start`](flower-keyword-config.md)
- [A value that a Flower server's loop removes came back in later rounds](flower-loop-removal-was-undone.md)
- [A Flower app lost what the server's loop adds to a message](flower-loop-values-were-lost.md)
- [Flower exports held negative variances](flower-negative-variances.md)
- [A Flower client's patients spent two budgets](flower-patients-in-two-splits.md)
- [A Flower app's round number stayed 1](flower-round-number-stayed-one.md)
- [Some Flower strategies got other configurations than under Flower](flower-schedules-differed.md)
- [A Flower client's scores can depend on its training records](flower-scores-depend-on-training-records.md)
- [The sentinel stayed in a Flower client that then trained or predicted](flower-sentinel-in-copies.md)
- [A Flower client saved the sentinel as its variance](flower-sentinel-saved.md)
- [Two Flower servers gave a hospital other values than under Flower](flower-server-values-differed.md)
- [A value that a Flower server draws without a seed differs between hospitals](flower-servers-unseeded-value-differs.md)
- [Variances were missed in a model that `get_parameters` builds and copies](flower-temporary-model.md)
- [Variances that an earlier release had missed stayed negative](flower-unmarked-variances.md)
- [Three kinds of Flower client had no variance traced](flower-untraced-variances.md)
- [A Flower client's variances were guessed by position](flower-variances-guessed.md)
- [A trainable Keras weight named `variance` lost its sign](flower-weight-named-variance.md)
- [A follower that could not dial the leader never caught up](follower-could-not-dial-its-leader.md)
- [One site's crashes spent every hospital's budget](forfeited-reservations-charged-to-all.md)
- [A Flower client's `random.seed` was lost](fork-lost-the-seed-of-random.md)
- [A Flower client drew the same batch in every round](fork-repeated-an-unseeded-generator.md)
- [Longer forked logs hid the advice for a damaged segment](forked-log-hid-a-damaged-segment.md)
- [An old copy of the authority undid a removal](forked-rosters.md)
- [A site that joined again with an import of 0.3.0 spent a budget twice](former-id-with-earlier-import.md)
- [An upload that an aggregator forwarded whole delayed its other messages](forwarded-upload-delays-messages.md)
- [Sites with different frozen tensors trained different networks](frozen-tensors-differed.md)
- [The status reported a damaged file on a disk that was only full](full-disk-counted-as-damage.md)
- [A full disk was taken for a device that drops keys](full-disk-started-call-turns.md)
- [A further label of an import of 0.5.0 decides a refusal](further-label-of-an-earlier-import-decided-a-refusal.md)
- [The import misread further spellings of a view or an age](further-spellings-of-views-and-ages.md)
- [A file that a wrong clock had dated blocked all device key](future-file-time-blocked-device-key.md)
- [One hospital's random bytes were applied to the model](garbage-within-the-norm.md)
- [Reports and exports called a given model private](given-model-called-private.md)
- [Cohort and sparse graph jobs buffered a trunk's unused links](graph-buffered-unused-trunk-links.md)
- [A contributor that drew no pad passed no snapshot check](graph-contributor-without-draw.md)
- [A sparse graph with fewer hubs than its degree stopped all rounds](graph-degree-above-hubs.md)
- [With the graph scheme, a hub's removal stopped rounds without a notice](graph-hub-removal.md)
- [On devices, a graph job that fit a trunk saved no round](graph-round-buffered-both-directions.md)
- [The wait for absent hospitals grew while others dropped out](growing-wait-for-absent-sites.md)
- [A change of leader made a late job healthy](handover-hid-a-late-job.md)
- [A handover refused a follower that had just joined](handover-refused-lagging-follower.md)
- [`padsum handover` waited 120 s for a leader that had lost power](handover-waited-for-a-dead-leader.md)
- [A handshake per key request lost rounds until the commit of cluster version 2](handshakes-before-the-commit-lost-rounds.md)
- [A large built-in head took 22 bytes per parameter, not 13](head-step-exceeded-documented-memory.md)
- [A column of history beside the findings was refused](history-column-refused.md)
- [Paced jobs chose holders that overloaded a trunk](holders-overload-a-trunk.md)
- [SIGTERM during a paced round crashed a hospital](hospital-crash-on-sigterm.md)
- [Removing too many hubs stopped all rounds](hub-cannot-be-replaced.md)
- [A running hub took part with its replaced TLS key before it exited](hub-used-replaced-tls-key.md)
- [A fine-tuned CLIP or SigLIP classifier was refused](hugging-face-classifier-refused.md)
- [Some Hugging Face backbones got other pixel values than their processor's](hugging-face-pixel-values.md)
- [A model on a BEiT backbone trained, but had no ONNX export](hugging-face-position-bias-export.md)
- [A hung write of the audit log froze the daemon](hung-audit-write-froze-the-daemon.md)
- [A leader's hung disk and a dead follower paused the rounds](hung-leader-with-a-dead-follower.md)
- [A hospital's hung disk was not named, and lost further rounds](hung-site-disk-was-not-named.md)
- [A server with a hung write did not exit on SIGTERM](hung-write-blocks-the-exit.md)
- [One record could make a plug-in's failure public](import-error-revealed-record.md)
- [An import hung after a worker's death, or after Ctrl-C](import-hang.md)
- [A mistyped option of `api.import_data` destroyed the previous data set](import-option-destroyed-data-set.md)
- [An infinite trainer option disabled a site's controls](infinite-option-disabled-site-controls.md)
- [A new leader awaited an inherited round's silent holders](inherited-round-awaited.md)
- [`init` confirmed a key age that nobody had stated](init-confirmed-a-stored-key-age.md)
- [`--initial-model` dropped the model's `trainer_options`](initial-model-lost-its-options.md)
- [An installation under a running hospital spoiled rounds](installation-under-running-hospital.md)
- [A plug-in whose import extends the search path counted as not installed](installed-plug-in-was-refused.md)
- [An interrupted upload started again](interrupted-uploads.md)
- [A new leader ignored the interval](interval-after-leader-change.md)
- [The report's 95% intervals covered less](intervals-covered-too-little.md)
- [An isolated leader handed over to a follower that was isolated too](isolated-leader-chose-an-isolated-successor.md)
- [A job update at a new leader removed a saved round from the model](job-change-undoes-inherited-round.md)
- [One job's error crashed every leader in turn](job-error-crashes-every-leader.md)
- [The job index kept its own account of a job](job-index-own-account.md)
- [`job list` hid that a job's model was unreadable](job-list-hid-an-unreadable-model.md)
- [Long round IDs shifted the columns of the job list](job-list-misaligned-after-recovery.md)
- [After a job's update, 0.5.0 could not read a hospital's ledger](job-update-made-ledger-unreadable.md)
- [A job without a model stayed current at the sites](job-without-model-stays-current-at-sites.md)
- [A job without a model was "on time"](job-without-model-was-on-time.md)
- [An upgrade or a lost ledger hid a job without privacy](job-without-privacy-forgotten.md)
- [A job starved beside one that did not need its key](jobs-starve-beside-others.md)
- [Jobs that waited for hubs kept the leader busy](jobs-without-hubs-kept-the-leader-busy.md)
- [`join` refused a moved coordinator whose keys `init` had generated](join-refused-a-generated-etcd-key.md)
- [`padsum join` restored a replaced token and an earlier certificate](join-restored-stale-files.md)
- [JPEG data with bytes between its header segments was refused](jpeg-header-gap-refused.md)
- [A damaged JPEG marker with unusual subsampling aborted the process](jpeg-marker-with-unusual-subsampling.md)
- [JPEG data with padding before its end marker was refused](jpeg-padding-refused.md)
- [An ONNX export's recipe for preprocessing was wrong for large JPEG files](jpeg-preprocessing-recipe.md)
- [JPEG data with unusual subsampling was refused](jpeg-subsampling-refused.md)
- [A damaged JPEG file lost its XMP orientation](jpeg-xmp-orientation-lost.md)
- [Before the commit, a slow key server tripled a round's time](key-calls-before-the-commit-took-two-round-trips.md)
- [Links whose key arrives in blocks counted as dead](key-in-blocks.md)
- [The exit timer cut a key server's drain at 8 s](key-server-drain-cut-by-the-exit-timer.md)
- [A key server that had forgotten its draws let two uploads count under one plan](key-server-forgot-its-draws.md)
- [A job's key share was wrong for minutes](key-share-lags.md)
- [A killed process left a directory unsynced](killed-process-left-a-directory-unsynced.md)
- [A selected label column was ignored beside a column of findings](label-column-beside-findings.md)
- [`--label` inverted a class](label-option-inverted-a-class.md)
- [A follower that lagged during a job update could never load that job](lagging-follower-never-loads-job.md)
- [A lagging follower waited for the leader's hung reads](lagging-follower-waited-for-the-leaders-reads.md)
- [A replica that missed a prune deleted its only model](lagging-replica-deleted-its-model.md)
- [Smaller jobs kept a large one from the memory of their hubs](large-job-starved-of-hub-memory.md)
- [Large logits gave too low an AUC](large-logits-tied.md)
- [A large fixed seed counted as none](large-seed-counted-as-none.md)
- [A restarted coordinator did not know that its last entry was committed](last-commit-forgotten.md)
- [A site that was down while 33 jobs ended never got its last model](last-model-of-an-evicted-job.md)
- [A late participant list failed the test of mixed releases](late-list-failed-the-upgrade-tests.md)
- [An old bundle that returned late had no budget to count for a lost job](late-old-bundle-had-no-budget-to-count.md)
- [A site stored its last model version after 60 s instead of 10](late-site-model.md)
- [A change of leader loses a round that lacks only witnesses (open)](leader-change-loses-a-round-without-witnesses.md)
- [A leader without a model ignored the hospitals' log entries](leader-without-model-ignored-hospitals.md)
- [0000001A and 1a had a lifetime budget each](leading-zeros-gave-second-budget.md)
- [Suspicions about the replication that showed no bug](leads-without-a-bug-in-replication.md)
- [A site showed a lifetime epsilon of 0 after a job without privacy](lifetime-epsilon-without-privacy.md)
- [Copying an authority's files over a bundle accepted weaker limits](limits-overwritten-by-copy.md)
- [A list of prevalences gave every label the last one](list-of-prevalences.md)
- [Entries in the page cache counted as stored](log-in-page-cache-only.md)
- [A device with long error replies supplied no key for 15 minutes](long-error-reply-blocks-device.md)
- [A long job name outside ASCII had no TensorBoard run](long-name-broke-tensorboard.md)
- [Tests that were loosened after a failure](loosened-tests.md)
- [A private job accepted a loss from a site's own labels](loss-from-a-sites-own-labels.md)
- [One outage or restore lost the feature statistic for all later jobs](lost-feature-statistic.md)
- [One job's lost file stopped every backup, and kept the status critical](lost-model-stops-backups.md)
- [`padsum recover` showed no extent of a loss that ended with a pause](lost-pause-hid-lost-rounds.md)
- [A queued job whose model was lost blocked the queue](lost-queued-model-blocked-queue.md)
- [A recovery undid a lowered epsilon](lost-revision.md)
- [A returning coordinator deleted the aggregates of the rounds that a recovery had dropped](lost-rounds-deleted-by-another-log.md)
- [A lost site.toml permitted a removed trainer](lost-settings-file-permitted-a-trainer.md)
- [Unpaced jobs stayed slow after two kinds of fault](low-rates-after-faults.md)
- [A restarted hospital was never invited while another had no key](low-weight-site-never-invited.md)
- [Lower bounds of the devices' rates refused jobs that fit](lower-bounds-of-rates-refused-jobs.md)
- [`dataset.json` had no checksum, and `site personalize` took labels of any meaning](manifest-and-personalization-unchecked.md)
- [A resumed snapshot of a hospital's memory repeated its pads](memory-snapshots.md)
- [A merge of rosters dropped a coordinator that had been admitted again](merge-dropped-a-readmitted-coordinator.md)
- [The modality column overrode DICOM](modality-column-against-dicom.md)
- [A model file chose the code that `job start` ran](model-file-named-the-code.md)
- [A Flower model was validated only at the hospital IDs of its training](model-kept-its-partition-count.md)
- [A model's inherited option made `job start` run a file](model-option-ran-a-file.md)
- [Two defects of a module passed its checks](module-defects-behind-a-gate.md)
- [Errors for `squeeze()` and recurrent layers named no cause](module-errors-without-a-cause.md)
- [A module's time or memory limit zeroed a whole sum](module-failure-zeroes-sum.md)
- [A module with `BCELoss` could not be loaded](module-with-bceloss-was-refused.md)
- [A module that applied one layer twice crashed the loader](module-with-reused-layer.md)
- [A module without any gradient finished its job as a success](module-without-gradient.md)
- [`move-coordinator` failed for the leader](moved-leader-unreachable.md)
- [A moved plug-in directory stopped a running job](moved-plugin-stopped-its-job.md)
- [Findings that differed only by `<` and `>` were merged](names-that-differ-by-symbols.md)
- [Rounds resumed a minute after a needed hub's disk had recovered](needed-hub-stays-suspended.md)
- [A needed site with a very slow disk stalls the rounds](needed-slow-disk-stalls-rounds.md)
- [A table with "no pneumonia" gave a job only its cases](negated-finding-lost-its-negatives.md)
- [`pneumonia; ruled out` was a positive](negation-as-list-item.md)
- ["Non-COVID pneumonia" was a negative for pneumonia](negation-of-another-finding.md)
- [A class "Negative for Pneumonia" counted as pneumonia](negative-for-class-was-inverted.md)
- [A finding with a row in the map still became a wrong negative](negatives-despite-a-row-in-the-map.md)
- [Another backbone skipped the check for new pseudonyms](new-backbone-skipped-stable-id-check.md)
- [A new bundle read the patients whom the former one had left out](new-bundle-read-moved-patients.md)
- [A site's new enrollment looked like a rehearsal](new-enrollment-looked-like-a-rehearsal.md)
- [A new leader forgot that the wait after an enrolment was ended](new-leader-forgot-an-accepted-enrolment.md)
- [A running daemon mixed its new TLS key with its old signing key](new-tls-key-with-old-signing-key.md)
- [After a removal, `join` refused every newcomer](newcomer-refused-after-removal.md)
- [After a removal, a new site refuses the running job](newcomer-refused-the-running-job.md)
- [No job could start once every model of the last one was lost](no-job-after-a-lost-model.md)
- [Under strong noise, the sensitive threshold flagged every image](noise-margin-flagged-every-image.md)
- [Noise alone removed a label's calibration](noise-removed-a-calibration.md)
- [A noisy model failed the upgrade test once](noisy-auc-failed-the-upgrade-test.md)
- [A normal image was negative for `no_pneumonia`](normal-image-was-negative-for-a-negation.md)
- [A NumPy number among the job keys ended in a traceback](numpy-setting-crashed.md)
- [An old bundle and a recovery together forgot a job's cost](old-bundle-and-recovery-forget-a-job.md)
- [A site with an old bundle forgot a job that the restored log had as queued](old-bundle-forgets-a-queued-job.md)
- [An old bundle forgot a refusal, and that the site had left](old-bundle-forgot-refusals.md)
- [An old bundle reverted the site's stricter settings](old-bundle-reverted-settings.md)
- [An old copy of the authority undid a coordinator's move](old-copy-undid-a-move.md)
- [An old log replaced intact disks](old-log-replaced-intact-disks.md)
- [Two allowed versions of msgspec broke rounds and the authority](old-msgspec-was-allowed.md)
- [An old disk accepted an import that moved patients](old-record-traced-a-new-import.md)
- [An older job closed both of two simultaneous admissions](older-job-closed-both-admissions.md)
- [One participant that was cut off let the others verify an old log](one-cut-off-witness-let-others-verify-an-old-log.md)
- [One site's hung disk stopped all rounds on key devices](one-direction-hid-a-stopped-link.md)
- [One hospital could set the budget of a printed continuation](one-hospital-set-the-continuations-budget.md)
- [One patient decided whether other fractions were refused](one-id-decided-a-refusal-of-fractions.md)
- [Status 429 on one site's links stopped all rounds](one-link-paused-a-device.md)
- [One patient decided whether a site refused a job](one-patient-decided-a-refusal.md)
- [One link's short key lifetime limited all links](one-short-key-lifetime.md)
- [An ONNX backbone mixed the images of a batch](onnx-backbone-mixes-images.md)
- [An ONNX backbone gave one feature, which was always 0](onnx-backbone-with-one-feature.md)
- [An operator's own certificate expired without a warning](operator-certificate-expired-silently.md)
- [An old copy of the authority could not revoke an operator of 0.3.0](operator-unknown-to-an-old-copy.md)
- [Ordinary Flower apps could not start](ordinary-flower-apps-failed.md)
- [Ordinary writes ended a Flower server's synthetic run](ordinary-writes-ended-the-synthetic-run.md)
- [A fork does not know where an import's seed came from](origin-of-an-imports-seed-is-unknown.md)
- [A module with an `orthogonal` layer trained, but had no ONNX export](orthogonal-layer-export.md)
- [After an outage, one hospital's low weight became the round's limit](outage-lowered-the-weight-limit.md)
- [PadChest's own table was refused](padchest-table-refused.md)
- [A pair such as `covid_pneumonia` and `non_covid_pneumonia` lost its normal negatives](pair-of-findings-lost-its-normal-negatives.md)
- [Patients were merged, or counted twice](patient-identity.md)
- [`--patient-pattern` with two groups took the last](patient-pattern-with-two-groups.md)
- [Another spelling of a patient ID spent a second budget](patient-spelling-changes-split.md)
- [A site listed a paused job as stopped](paused-job-listed-as-stopped.md)
- [Permuted DICOM pseudonyms passed with a new backbone](permuted-pseudonyms-passed-with-new-backbone.md)
- [`padsum plan` approved links on which no round was ever saved](plan-approved-unusable-links.md)
- [`padsum plan` approved links on which the first training round never opened](plan-omitted-the-first-field.md)
- [A running hospital's plug-in after its files changed](plugin-after-site-changes.md)
- [A late process loaded a plug-in that was edited during its job](plugin-edited-during-a-job.md)
- [A plug-in's global variables outlived its object](plugin-global-variables.md)
- [A private plug-in moved by 0.71 of its mean update](plugin-moved-by-less-than-its-update.md)
- [A Flower client lost its state during a job](plugin-state-lost-during-a-job.md)
- [A site whose Flower client had other tensors than the job was not refused](plugin-tensors-differed.md)
- [A plug-in that wrote to its examples sent only noise](plugin-that-overwrites-its-arrays.md)
- [`predict` and `report --data` left out the images with another finding](predict-left-out-hard-negatives.md)
- [`predict` and `report --data` refused a data set that the site trains on](predict-refused-further-findings.md)
- [`predict` skipped TIFF files silently](predict-skips-other-formats.md)
- [A pretrained linear head was scaled down](pretrained-linear-head-was-scaled.md)
- [The verdict was critical between rounds that were saved on schedule](preview-in-the-worst-case-field.md)
- [One site's failed device made every device count as unreachable](probe-of-a-failed-peer.md)
- [A promise hid an empty disk from `padsum recover`](promise-hid-an-empty-disk.md)
- [Where the documents weakened a promise, or disagreed](promises-against-documents.md)
- [Connection attempts behind a proxy blocked a hospital's disk writes](proxy-dials-block-disk-writes.md)
- [A proxy that answered 204 left a site without key](proxy-status-for-key-servers.md)
- [An earlier job's lost model made every prune fail](prune-after-a-lost-model.md)
- [`padsum prune` freed nothing on full disks, or after a restore](prune-freed-nothing.md)
- [A prune hung with its leader's disk, and failed for one job on full disks](prune-needed-a-healthy-leader.md)
- [A finished job that an earlier release had pruned was listed as running](pruned-job-listed-as-running.md)
- [A job that 0.2.0 had pruned lost its name and ID](pruned-job-lost-its-name.md)
- [The check for new pseudonyms missed DICOM headers and damaged imports](pseudonym-check-had-two-gaps.md)
- [A public layout is negative for a label that it never names](public-layout-rules-out-unknown-label.md)
- [The advised `member publish` did not publish a removal](publish-from-an-outdated-bundle.md)
- [The ONNX export of a quantized backbone differed from `predict`](quantized-backbone-export.md)
- [Queued jobs stayed queued beside free slots](queue-start-read-all-queued-models.md)
- [A queued job that had run since the backup survived a recovery](queued-job-runs-again-after-recovery.md)
- [The continuation of a queued job had the epsilon from before a lost update](queued-jobs-continuation-hid-lost-epsilon.md)
- [A note that starts with a quoted word was refused](quoted-word-refused.md)
- [A hospital that spoiled 5% of its rounds was not found](rare-fault-never-found.md)
- [One round with a rate of 0 paused a job](rate-of-zero-paused-a-job.md)
- [An import into an existing directory was readable by every user](readable-data-set.md)
- [With key devices, a site that keeps reconnecting never contributed](reconnecting-site.md)
- [A hung record of draws blocked the whole key server](record-of-draws-blocks-key-server.md)
- [`recover` did not warn of the feature statistic of a second backbone](recover-ignored-the-statistic-of-a-second-backbone.md)
- [`padsum recover` kept another log than it listed](recover-kept-another-log-than-it-listed.md)
- [`padsum recover` omitted losses, misdated the log, and acted on a healthy cluster](recover-omitted-and-misdated-losses.md)
- [`padsum recover` returned to an earlier model than it had listed](recover-returned-to-an-unlisted-model.md)
- [`padsum recover` waited silently for a hung disk](recover-waited-for-a-hung-disk.md)
- [A recovery could continue from a log whose model nobody could rebuild](recovered-log-without-model.md)
- [The advice of a recovery exported the earlier model](recovery-advice-exports-earlier-model.md)
- [A recovery to before centering degraded the whole job](recovery-before-centering.md)
- [A recovery hid spent budget and reused job numbers](recovery-hides-spent-budget.md)
- [A recovery left budgets and a site out of the log](recovery-left-budgets-out-of-the-log.md)
- [A recovery refused a later model than it had listed](recovery-refused-a-later-model.md)
- [A recovery replaced a site's finished model with an earlier one](recovery-replaces-site-model.md)
- [Five seconds of status 503 stopped training for ten minutes](reduced-key-size.md)
- [After `site leave`, `site refuse` refused an earlier job](refusal-after-leaving.md)
- [A refusal listed a site's findings](refusal-listed-findings.md)
- [On a nearly full disk, `site refuse` refused the previous job](refusal-of-the-previous-job.md)
- [A coordinator whose dials were refused lost its leader several times a second](refused-dials-hid-a-leader.md)
- [A refused job change was committed later, and a committed one was reported as failed](refused-job-change-was-committed.md)
- [A rehearsal took a running site's budget](rehearsal-took-budget-of-running-site.md)
- [A new import moved patients between splits](reimport-moves-patients.md)
- [A rejected row of `--metadata` was dropped](rejected-metadata-row.md)
- [A site that had joined again refused the running job after an upgrade](rejoined-site-refused-after-upgrade.md)
- [An operator's new key cut the authority off from the cluster](rekeyed-operator-blocked-the-authority.md)
- [The reliability diagram missed its intervals](reliability-missed-its-intervals.md)
- [`member remove` did not say that too few hubs remain](removal-of-too-many-hubs.md)
- [Removing absent hospitals verified an old log](removal-verified-old-log.md)
- [The removal of one hospital let a queued job run again after a recovery](removed-hospital-lets-queued-job-run-again.md)
- [A removed operator still read the dashboard](removed-operator-kept-the-dashboard.md)
- [An old log passed after the participants of its lost rounds were removed](removed-participants-let-old-log-pass.md)
- [One removed patient decided whether a job read new patients](removed-patient-decided-new-patients.md)
- [After a repeated round, a report counted 12 of 16 hospitals with an AUC](repeat-lowered-the-measured-hospitals.md)
- [A repeated statistic sent values that the site had withdrawn](repeat-sent-withdrawn-values.md)
- [Lost centering rounds multiplied every later step](repeated-centering-step.md)
- [A repeated growth ignored a corrected request](repeated-growth-ignored-a-request.md)
- [Repeated key offers filled a slow line](repeated-key-offers.md)
- [Repeating an interrupted `member` command failed or applied twice](repeated-member-commands.md)
- [Repeating an interrupted `job start` spent a second budget](repeated-start-spent-a-second-budget.md)
- [A repeated `api.count_cases` or `api.evaluate_model` spent a second budget](repeated-study-call-spent-twice.md)
- [A repeated study call gets a result from before the sites' new imports](repeated-study-misses-a-new-import.md)
- [A replaced authority lost its passphrase](replacement-dropped-the-passphrase.md)
- [A resumed hospital took a recorded reply as new pads](replayed-key-reply.md)
- [A coordinator that lacked memory in replication exited](replica-exited-without-memory.md)
- [A running replica ignored a leader of a lower generation](replica-of-a-forgotten-generation.md)
- [A replica voted without its blobs, and with a peer's unverified state](replica-voted-without-its-blobs.md)
- [Coordinators that ran but hung stopped the rounds](replicas-that-run-but-hang.md)
- [A resumed hospital took the reply to its first run's request](reply-to-another-runs-request.md)
- [The report counted rounds that a recovery had discarded](report-counted-discarded-rounds.md)
- [The report of a queued job ended in a traceback](report-of-a-queued-job.md)
- [The report omitted abandoned rounds](report-omitted-abandoned-rounds.md)
- [Reports after a restore described models that were lost](reports-on-lost-models-after-restore.md)
- [The hash in a key reply ignored the cluster version](request-digest-without-cluster-version.md)
- [A full coordinator could not follow a prune if a checkpoint exceeded its reserve](reserve-smaller-than-a-checkpoint.md)
- [A change of the number of coordinators left saved rounds on too few disks](resizing-left-rounds-on-too-few-disks.md)
- [The check before a restart passed a bundle that could not start](restart-check-gaps.md)
- [A requested restart went ahead although another coordinator had just failed](restart-during-another-failure.md)
- [A restart during a recovery forgot the accepted loss](restart-forgot-the-accepted-loss.md)
- [A rolling restart paused the rounds for seconds](restart-left-no-etcd-member-answering.md)
- [A restart loop erased a node's audit log](restart-loop-erased-audit-log.md)
- [A requested restart took a late heartbeat for a sign of life](restart-trusted-a-late-heartbeat.md)
- [A coordinator's restart waited for another's catch-up](restart-waited-for-a-joiner.md)
- [Restarted coordinators waited for one that had just been removed](restart-waited-for-a-removed-coordinator.md)
- [A restarted hospital with over 256 MiB of models never rejoined](restarted-hospital-never-rejoins.md)
- [`padsum restore` deleted a backup in `data/restore`](restore-deleted-its-backup.md)
- [A restore omits the intact models from before a prune](restore-omits-checkpoints-before-a-prune.md)
- [A restore omitted the rounds from which a damaged model follows](restore-omitted-the-source-of-a-damaged-model.md)
- [A restore did not rebuild the damaged checkpoint of a pause](restore-refused-a-damaged-pause-checkpoint.md)
- [One damaged aggregate made a whole backup impossible to restore](restore-refused-one-damaged-aggregate.md)
- [One damaged log entry made a whole backup impossible to restore](restore-refused-one-damaged-entry.md)
- [`site sent` presented a restored record as complete](restored-record-looked-complete.md)
- [A restored site took an earlier job's cohort as proven](restored-site-took-cohort-as-proven.md)
- [A suspended hospital sent a result after its pads had expired](result-sent-after-pad-expiry.md)
- [A holder that was resumed without its disk repeated a grant](resumed-holder-repeated-a-grant.md)
- [A hospital that was resumed with its disk repeated a buffered pad](resumed-hospital-repeated-a-buffered-pad.md)
- [A recovered job resumed without a privacy budget](resumed-job-without-budget.md)
- [A resumed key server revealed key that its first run had sent](resumed-key-server-reuses-tls-nonces.md)
- [Two runs from a snapshot started the same TLS handshake](resumed-node-repeated-a-handshake.md)
- [Retention pruned a file that only an absent coordinator held](retention-pruned-an-absent-copy.md)
- [A retired coordinator's token still opened the dashboard](retired-coordinator-kept-the-dashboard.md)
- [Retired coordinators were still listed, and crashed `replace-key`](retired-coordinators-stayed-members.md)
- [A return from a spare bundle forgot the spare's uploads](return-from-spare-forgot-its-uploads.md)
- [A reused statistic is not checked against the features (open)](reused-statistic-is-unchecked.md)
- [`site review` did not mark changed `views` or `label_map`](review-omitted-changed-views.md)
- [A removed coordinator kept writing to etcd](revoked-coordinator-in-etcd.md)
- [A revoked hospital key got a session through a follower](revoked-key-through-a-follower.md)
- [A revoked operator had full access after a restore](revoked-operator-after-restore.md)
- [A rolling restart ended at one unanswered poll, and ignored a failed etcd member](rolling-restart-health-checks.md)
- [A change of the roster cost a round, and its repetition waited for one](roster-change-cost-a-round.md)
- [A roster change hid the difference between two cohorts without privacy](roster-change-hid-cohort-difference.md)
- [A server confirmed a roster before it had stored it](roster-confirmed-before-its-write.md)
- [A member that was added on a restored log forced a recovery](roster-entry-vetoed-a-log.md)
- [Less weight per hospital in a large roster](roster-weight.md)
- [A roster change froze a server whose disk hung](roster-write-blocked-the-event-loop.md)
- [A rotation kept a moved server from joining](rotation-blocked-the-join-of-a-moved-server.md)
- [A rotation logged that a coordinator's bundle was in use](rotation-logged-a-bundle-in-use.md)
- [A recovery committed a round whose aggregate was on no disk](round-committed-without-its-aggregate.md)
- [On devices, a round near a trunk's limit never opened](round-near-a-trunks-limit-never-opens.md)
- [A route fault hid a failed etcd member from a rolling restart](route-fault-hides-etcd-fault.md)
- [A route that broke only uploads stopped all rounds](route-that-breaks-uploads.md)
- [A row for `other/1.png` labelled the imported `1.png`](row-from-another-directory.md)
- [Rows for `test/1.png` labelled `train/1.png`](rows-of-a-sibling-directory.md)
- [A site that had started on a full disk was "stopped" in its own status](running-site-shown-as-stopped.md)
- [A save awaited too few witnesses if there were few hubs](save-awaits-too-few-witnesses.md)
- [`site sent` omitted some saved rounds](saved-rounds-missing-from-record.md)
- [A secondary diagnosis was dropped](second-column-of-findings.md)
- [A job that waited for the statistic trained unwhitened after its repeat](second-first-job-missed-the-repeat.md)
- [Concatenated tables got swapped labels](second-header-with-other-columns.md)
- [A second forced recovery ranked below the first, and round IDs could repeat](second-recovery-ranked-below-the-first.md)
- [A test round after a raised epsilon cost more than the model counted](second-test-round-undercounted.md)
- [A second text syntax of one ID lost the costs of the first](second-text-syntax-lost-costs.md)
- [A second upgrade stalled](second-upgrade-stalled.md)
- [Limits on the accuracy of one job with fresh noise](seeded-accuracy-tests.md)
- [Every segment repeated the costs of all ended jobs](segments-repeated-all-costs.md)
- [The sensitive threshold flagged nearly every image, or missed tied positives](sensitive-threshold-flagged-everything.md)
- [The sensitive threshold is lower than the AUC makes necessary](sensitive-threshold-ignored-the-auc.md)
- [The sensitive threshold missed twice as many cases as stated](sensitive-threshold-missed-its-target.md)
- [The copy of the sent record cost a site its last model, its next job, and its totals](sent-copy-harmed-the-site.md)
- [Some valid settings could not be signed or sent](settings-that-no-message-holds.md)
- [Shares left before their records were on disk](share-sent-before-its-record.md)
- [A restored device's short replay masked two updates](shifted-replay.md)
- [The check of short rows refused ordinary tables, and a class `non_...` hid an inversion](short-row-check-refused-ordinary-tables.md)
- [A row without one of its cells shifted the later values](short-row-shifted-its-values.md)
- [A shrinking trusted files that no one had read](shrinking-trusted-unread-files.md)
- [Shuffled patient IDs passed although the ages showed them](shuffled-ids-passed-despite-ages.md)
- [A Unicode minus after a finding was a positive](sign-after-a-finding.md)
- [`job wait` waited silently for a paused job](silent-wait-for-a-paused-job.md)
- [A simulated cohort's plug-ins had other hospital IDs](simulated-cohort-had-other-ids.md)
- [Simulated hospitals shared one process](simulated-hospitals-shared-a-process.md)
- [`simulate_job` ran out of file descriptors](simulation-exhausted-descriptors.md)
- [`simulate_job` ignored `hospital_ids`](simulation-ignored-the-cohort.md)
- [The simulation could not see a replica without its aggregates](simulation-missed-deferred-copies.md)
- [A second simulation trained a module's old code](simulation-of-an-edited-module.md)
- [A simulation's trace depended on earlier tests](simulation-process-state.md)
- [A table of one finding gave false negatives](single-finding-table-gives-false-negatives.md)
- [A site listed a finished job as stopped](site-called-a-finished-job-stopped.md)
- [A site's commands took an earlier job than its current one](site-commands-took-earlier-job.md)
- [A site's map made a finding positive that the job's data has as negative](site-map-made-a-negative-finding-positive.md)
- [After a crash, a site went back to an older model than it had shown](site-model-rollback.md)
- [Restarts of the coordinators spent an absent site's budget](skipped-ids-charged-to-all.md)
- [In a graph, a spare site's slow disk delayed the rounds](slow-disk-delayed-a-graph.md)
- [A site with late grants was suspended, and could stop a graph for good](slow-holder-without-grants.md)
- [Hubs with a slow disk lost closed rounds while they stored the entry](slow-hubs-lost-rounds-while-storing-the-entry.md)
- [One slow key server of four nearly stopped training](slow-key-server-readmitted.md)
- [Key servers that all take over 6 s stop training](slow-key-server.md)
- [A slow line counted as failed while its bytes arrived](slow-line-counted-as-failed.md)
- [Coordinators behind slow or partly dead names](slow-name-resolution.md)
- [A slow plug-in spent a job on noise](slow-plugin-sends-noise.md)
- [In a small federation, every round waited for the slowest site's training](slow-site-sets-the-pace.md)
- [One slow upload stopped a key-limited job for good](slow-upload-outlasts-key.md)
- [With key devices, overlapping rounds were planned with key that was gone](small-pads-overdrew-buffers.md)
- [A spare bundle started with a new lifetime budget](spare-bundle-reset-lifetime-budget.md)
- [A model of 0.3.0 with `spectral_norm` gave other probabilities](spectral-norm-in-evaluation-mode.md)
- [A module with `spectral_norm` was refused](spectral-norm-refused.md)
- [Ledgers that missed uploads](spent-budget.md)
- [A spoiled centering round lowers the whole job's AUC](spoiled-centering-round.md)
- [`="0012"` and `'0012` had a lifetime budget each](spreadsheet-syntax-gave-second-budget.md)
- [After a sigmoid or tanh, the sensitive threshold flagged every image](squashed-scores-flagged-everything.md)
- [An edited plug-in ran its cached bytecode](stale-plugin-bytecode.md)
- [A leader with a hung disk answered with old counters](stale-status-on-slow-disk.md)
- [A suspended hospital uploaded an update older than `max_staleness_s`](stale-update-after-suspension.md)
- [With hung disks at two sites, a stall never became critical](stall-never-critical.md)
- [A stalled audit log lost its events without a trace](stalled-audit-log-lost-events-silently.md)
- [A stalled holder in a plan with the fewest holders stopped a job](stalled-holder-of-smallest-plan.md)
- [A daemon that started during a site command exited](start-during-a-site-command.md)
- [A started job ignores a change that a recovery has lost](started-job-ignores-its-lost-change.md)
- [The import ignored what a file said about sex, age and view](stated-sex-age-and-view-ignored.md)
- [After a restart, a waiting job gave up on a statistic that was about to be saved](statistic-of-an-unloaded-job.md)
- [`statistics.json` named another job than the one that had released the statistic](statistic-record-named-a-concurrent-job.md)
- [The status did not name the hospitals that a save awaited](status-named-no-missing-witness.md)
- [The status said that working links generate no key](status-repeated-an-old-shortage.md)
- [Each status began a slow read of the log anew](status-restarted-a-slow-read-forever.md)
- [Hospitals logged an error at each `job stop`](stopped-job-logged-as-an-error.md)
- [SIGTERM lost the open rounds if the successor stopped too](stopping-leader-lost-rounds.md)
- [One stray quote discarded the rest of a label file](stray-quote-in-a-table.md)
- [A stray quote split a cell, and positives became negatives](stray-quote-split-a-cell.md)
- [The status was healthy although stricter sites would refuse the round](stricter-policy-looked-healthy.md)
- [Key with a stuck bit masked updates](stuck-bit-in-short-deliveries.md)
- [A study call got another call's result, or a second job after SIGKILL](study-call-got-an-old-result.md)
- [A key server's crash stopped a waiting study](study-stopped-by-a-key-server-fault.md)
- [A Flower server's run with synthetic replies overwrote checkpoints](synthetic-replies-reached-files.md)
- [TensorBoard omitted the setting in which two runs differ](tensorboard-omitted-a-setting.md)
- [Two simulations raced with a deposed leader](tests-raced-with-a-deposed-leader.md)
- [Trackers held AUCs that the history calls unavailable](tracker-had-unavailable-aucs.md)
- [A job whose hospitals were all training "lacked hospitals"](training-job-lacked-hospitals.md)
- [One job's model or responses stopped all other jobs](transfer-delays-other-jobs.md)
- [A module with a `TransformerEncoderLayer` could not be exported](transformer-layer-export.md)
- [A label map's translation of "normal" cost a site all negatives](translated-normal-lost-its-negatives.md)
- [A trunk was shown as limiting while it delayed nothing](trunk-shown-as-limiting.md)
- [A trunk that kept hospitals out of punctual rounds was not named](trunk-that-excludes-was-not-named.md)
- [A busy trunk was named for hospitals whose links were dead](trunk-was-named-for-dead-links.md)
- [Two federations each spent a site's lifetime budget, and ended each other's jobs](two-federations-exceeded-lifetime-budget.md)
- [On devices, two jobs that each fit a trunk saved no round](two-jobs-on-a-trunk-saved-no-round.md)
- [Two test harnesses failed under load](two-test-harnesses-failed-under-load.md)
- [`normal?` was a certain positive](uncertain-normal.md)
- [A `fit` that returned its input spent the whole budget](unchanged-parameters-spent-the-budget.md)
- [`job update` refused to sign or convert an unchanged job](unchanged-update-refused.md)
- [Findings that are no label became negatives](unconfirmed-negatives.md)
- [Without a leader, a round on one disk was shown as saved](unconfirmed-round-shown-as-saved.md)
- [The status blamed the links for a key server's unencrypted replies](unencrypted-replies-blamed-the-links.md)
- [The two ends of a link expired its key at different times](unequal-key-ages.md)
- [One run on the X-rays had an AUC of 0.889](unexplained-low-auc.md)
- [Hospitals that had missed the last rounds verified an old log](uninvolved-hospitals-verified-old-log.md)
- [`padsum plan` read the column `KeyRateKbps` as bytes per second](unit-inside-a-header-word.md)
- [Unlabelled images became positive for class 0](unlabelled-class-index.md)
- [The dashboard's port buffered 2 MB per connection](unlimited-dashboard-requests.md)
- [A `--metadata` table that matched nothing was ignored](unmatched-metadata-table.md)
- [An image whose finding was `pending` was a negative](unread-image-was-negative.md)
- [Rounds waited for a damaged entry of costs, and the status gave no cause](unreadable-costs-had-no-cause-in-the-status.md)
- [An entry whose commit was never recorded moved to `replaced/`](unrecorded-commit-was-replaced.md)
- [New bundle directories were not synced](unsynced-bundle-directories.md)
- [`init` and `doctor` passed federations that could never save a round](unusable-federation-files.md)
- [An update left the site after a pause, a refusal or a departure](update-sent-after-decision.md)
- [An updated job lost its best version or its test](updated-job-loses-best.md)
- [After an upgrade whose last job was stopped, no hospital connected](upgrade-after-stopped-job.md)
- [After an upgrade, the status omitted what a recovery of 0.3.0 had lost](upgrade-hid-lost-epsilon.md)
- [The upgrade's import made a site refuse its running job](upgrade-import-ended-running-job.md)
- [An upgraded job resumed without the sites that knew its lost rounds](upgrade-resumed-without-witnesses.md)
- [The upgrade's steps excluded a site from the running job](upgrade-steps-excluded-a-site.md)
- [The upgrade voided every site's approval of the running job](upgrade-voided-approvals.md)
- [The upgrade's job update was refused while a coordinator was down](upgrade-without-one-coordinator.md)
- [The log attributed an upload to a later import](upload-is-attributed-to-later-import.md)
- [An upload that there was no memory for counted as its hospital's dropout](upload-without-memory-is-a-dropout.md)
- [The row `pneumonia,0` was a positive](value-column-beside-findings.md)
- [A paused site sent updates while its bundle was unavailable](vanished-decisions.md)
- [`verify` reported violations after a restore, and after a flipped bit](verify-false-violations.md)
- [`verify` said "held" without the hospitals' records](verify-held-without-records.md)
- [`padsum verify --merge` missed a key ID that servers on two machines had delivered](verify-missed-a-key-from-two-machines.md)
- [`padsum verify` reported promises as held without their evidence](verify-without-evidence.md)
- [The hospitals' veto was ignored after a key replacement](veto-under-a-replaced-key.md)
- [The way back stalled, and readmitted a removed hospital](way-back-steps.md)
- [A wider label looked like shuffled patient IDs](wider-label-looked-like-shuffled-ids.md)
- [A recovery started a queued job that had been lowered or cancelled](withdrawn-queued-job-runs-after-recovery.md)
- [A lying leader could withhold a revocation](withheld-revocation.md)
- [`predict` with several workers failed for an `hf:` model of 0.5.0](workers-refused-an-earlier-backbone.md)
- [A recovery with wrong clocks repeated a round ID](wrong-clocks-repeated-a-round-id.md)
