# Independent check of changed tests

A test whose limit or workload changes may have been wrong, or may be hiding a failure. Each change below was judged by
a model that wrote neither the code nor the change. Where the code still allowed it, the original limit was tried again.

## Verdicts

| Commit | Change | Evidence | Verdict and action |
|---|---|---|---|
| 9f586e2 | Correlation *without* protection: above 0.7, then 0.5 | A positive control. It was 0.675 at that commit and is 0.61 to 0.62 now; with protection 0.10 | Old limit wrong, new one loose. Now above 0.55, and the protected case below 0.3 instead of 0.4 |
| 26d0efa | 150 hospitals: 330,000 updates/h, then 300,000 | 419,000 now | **Hid a slowdown**, since fixed. Restored |
| 26d0efa | `plan` within 2% of the closed form, then 3% | The formula had 2 spares and the planner now takes 1, an error of 2.3% that the tolerance absorbed | **Hid a difference.** 2% restored, spares asserted |
| 2f545a0, be5f5c6 | Spares after one good round: under 16, then 20; then deleted with the assertion of over 20 in a first round | 8 and 13 now. None of the first four rounds was lost in 40 simulated starts of 400 hospitals | The first **hid a surplus**, now gone. The deletion left no test; one for the first rounds is added |
| e009690 | Quantizer: noise 10, then 5; 20,000 values, then 70,000. Budget and shape tests moved | Noise 10 is refused since the tail is 35 deviations. Accounting went from above 6 to above 7 | Obsolete; as strict or stricter |
| 74b0ffd, a80e38a | Demo: protection off, then 20 hospitals instead of 12 | 12 gave AUCs of 0.6 to 0.8. Now 0.902, 0.905 and 0.906 | **Hid a failure**, since fixed. 12 hospitals restored, with the default protection |
| 7ce595e | Hospitals listen nowhere, then on one loopback port | The test requests `/metrics` from that port | Obsolete; as strict |
| 1e652de | Random bytes: AUC above 0.9, then 0.85 if centering is spoiled | Loss 0.037, worst of 15 jobs 0.860 | **Hid a failure; partly fixed**, see below. 0.9 restored, but for the mean of three jobs |
| 1e652de | Search for faulty hospitals: 200 to 400 rounds, then 1,500 | Now exactly the faulty ones must be suspended; before, healthy ones could be | Stricter in the result, looser in time |
| 0160810 | Interval width under 0.2, then 0.25; AUPRC exempt; a missing figure counted as covered | The widest mean is 0.196, and no figure is missing | Needlessly loose. All three restored |
| 0160810 | That test lost its case with the noise of 14 labels; calibration's has 100 hospitals instead of 36 | Balanced statistics have another layout. `benchmarks/report_coverage.py` has 14 labels | Obsolete, but the suite covers less |
| 0160810, 5f26469 | A bound must be reached to 0.25 instead of 0.4, and 0.6 instead of 0.85 | These only show that the test is not vacuous. The upper bounds are unchanged, and `test_head.py` reaches 0.85 | Obsolete; as strict for privacy |
| e6f0be5, 5f26469 | The new estimate "known directions" was exempt from every limit | Over 48 jobs, the cosine exceeds its control by 0.07, with a deviation of 0.12 | A limit of 0.2 is added, for the mean of six seeded jobs. Set for one job after three runs that happened to agree, it failed in at least 5 of 48 |
| 42b90cb | Plug-in tests rewritten for forked prediction; "a failure is no faster" deleted | Crashes and hangs are new cases, but only a hang's timing was tested | Stricter but for that case, which is added again |
| f7f42ab | The comparison with DCMTK inverts contradictory MONOCHROME1 files | Same tolerance, and the conflict flag is asserted | Old test wrong; stricter |
| dfe220c | The refused job has another label policy than the default | A data set of 0.1.0 records no policy and now counts as default | Obsolete. Such a set with other options joins a default job unnoticed |
| 81a22a4 | Readiness: wins under 10% of 100 trials, then wins minus losses over 1,000 | Wins are 6.9%, so 100 trials failed by chance. Plain rounding gives 97% | More trials are right; the limit on wins is restored |
| 510cc3c | Tests of the witness recovery | The same states must now wait, start no generation and lose nothing. The search allows no divergence without an operator, where it allowed unwitnessed ones | Old tests expected the fault; stricter |
| 510cc3c | The second recovery from one log needs correct clocks; a replica absent from a forced recovery counts as an old disk | All hospitals' disks are now old too | Harder workload, with two [stated limits](hospital-veto.md) |
| 510cc3c, 8c93d52 | A planted bug must violate P4 instead of P3 | A forced recovery may lose rounds. The seed limit is unchanged, three bugs are new, and all are found | As strict |
| be5f5c6, 2c0afb7, 140d265 | Scheduler tests: latency history, spares after one loss, back-off, waits of 2.1 s instead of 1.1 s | The old rise of spares after one loss was the stall. Slow, silent and hung sites are now tested in whole runs | Obsolete; as strict |
| be5f5c6, 3c06484, 999eafa | `test_slow_lines`, `test_silence`, `test_isolated_leader` | Same expected values and 90 s in all; an outlier of 600 s is added | As strict or stricter |
| d942942 | A hospital lacks 3 links, then 2, in a commit about docs | With 1 more link it is left out, and with 2 it takes part | Right. That check is now a test |
| 6e74931 | Tests of aggregator processes and of following a term deleted | Those processes are gone. `test_aggregator_nodes`, `test_data_path`, `test_routes` and the simulation have each case | Obsolete. Wrong partial sums are tested only in the simulation |
| 6e74931 | Tests of frame resumption deleted | Downloads resume by offset, with tests. **An interrupted upload starts again from zero** | Obsolete by design, and a lost ability |
| 6e74931 | The checker dates a relayed `Welcome` from the first `Hello` | It cannot see when the leader wrote it. The planted bugs of `Welcome` are still found | Slightly looser, for relayed ones only |
| 3c06484 | Lying coordinators: signatures, then MACs | Each old attack remains, and five are new | Stricter |
| 5ab2c0f, 2222d01, 6810c62 | Pad size within 1% instead of 2%; a store's limit halved with the write interval; stock per direction | The expected values follow from the definitions | As strict or stricter |
| 647167d, a46e75f, 586a337 | Exit code 1 for a missing data set; expired key survives a restart; exports compared in the test's process | The first two expected faults | Old tests wrong or slow; as strict |
| 575e279 | An update's age: 0.25 of the training above the period, then 0.35 | The limit is the lead time, which [was measured](round-cpu.md) | Obsolete; as tight |
| 0160810 | A report of 0.2.0 is compared in fewer fields | Its prevalence and calibration were biased. Counts, AUC, sensitivities and specificities must still be equal | Old test expected the fault |
| b2f839f, 67dc972, 5b0528f | `doctor` draws one key per link; a method is gone; shards by either end | Only a draw finds a refused key size. `test_failed_links.py` replaces the assertion | Obsolete; as strict |
| 181c083, 0ce240c, 59d16ff | Upgrades: a late site's cost need not rise; jobs are named by ID | It may miss the job's rest. No cost may fall, and it must take part in the next job | Harder workload; that site's upper limit is unchecked |
| e5774ba, 6e74931 | The search's last timer is unbounded; a precondition allows more exclusion sets; fixed sequences have no aggregator nodes | The outcomes asserted are unchanged, and half of the random seeds have such nodes | As strict |
| 9205794 | The recovery property gives all coordinators one latency | Without any fault, 20 ms gives 0.61 to 0.63 of the rate at 1 ms, below the limit of 0.7. Seeds 1018 and 1048 pass at both | Old test wrong. No leader hands over for latency, and no test shows that |
| 7fa8b9a, c6225a4, a6b878b | More faults in the soak; all near routes fail; repeats cost 7/6 instead of 5/4 | | Stricter |
| 37ba0ef | The overlap test's stock follows the rate | The old stock fails at 1 KB/s, but was 10,000 s of key that expires in 900 s | Old workload impossible |
| 33e30da | The lying coordinator plans a negligible weight | Its tests judge refusals and the rank of the masks, which no weight changes | As strict |
| c3c09c9 | A replica's load is a share instead of a flag | Two cases are new | Stricter |
| 866b5f5 | "Known directions": excess under 0.2 in one unseeded job, then in the mean of six seeded ones | Over 30 seeds the excess is 0.06 with a deviation of 0.13, and 4 jobs exceed 0.2. The test's seeds give 0.12, the highest of five sets of six. With `hospital_level="off"` they give 0.27 and fail; epsilon 32 gives 0.16 and passes | Old limit failed by chance. Hides no failure, but detects only a large one. The other estimates must still be under 0.3 in every job |
| 23a2e9c | Random bytes: AUC above 0.85, 0.92 and 0.92 in one unseeded job, then 0.9, 0.92 and 0.92 in the mean of three seeded ones | Spoiled centering, 15 seeds: mean 0.936 against 0.963 without a fault, one job at 0.881, and means of three from 0.924 to 0.946 (the test's: 0.942). The 15 jobs with a later fault are all at 0.93 or more. Without that commit's fix this test still passes, and the one with 40 hospitals fails | The seeds are typical, and exactness and suspension are still checked per job. **The mean hides a rare loss of 0.08,** part of the open fault below |

Two simulation seeds had stalled with "11 are ready and min_participants is 11": 166 at 37f2bb5 and 29 at 8c93d52. Later commits
change every seed's trace, so passing proves nothing. With only the resting rule of e55f6d7 applied to those commits, both
traces are identical up to the stall and then open the missing round. That commit fixed the cause, and has a test.

Most of `tests/learning` draws unseeded noise. Repeated 18 times (the PyTorch and export tests 3 times), no other test failed.

## Later changes: tests, and the harness

The commits of this section are those of [a branch whose history is lost](unmerged-branch.md).

| Commit | Change | Evidence | Verdict and action |
|---|---|---|---|
| 21265fc | The report dates a round whose leader died during its commit at the successor's start | That start lies inside the failover, which so became two gaps. In the test's history, 24 s were reported as 15 and 12. Before, the gap was too long by up to one period | **Flattered `gap_max_s`.** The round is now dated at its last commit request (9c47e0d). Failover gaps measured between those commits may be about 1 s too short |
| 3123bff | `data upgrade` needs `--uncertain` and `--blank`; a data set without a policy matches no job | Refusals are new cases, and the upgrade test still runs both jobs | Old test expected the fault; stricter. Two commands of 0.2.0's manual need an upgrade step |
| 18d65ed | A plug-in's time limit is 2.88 s instead of 2 s | The test now sets the measured duration, from which the limit follows. A busy loop is a new case | As strict |
| 9f232d6 | The test of the gradients' sensitivity is replaced; it must reach 0.7 instead of 0.85 | The upper bound is still 1, now after the hospital's norm bound, with 14 labels too. A hill climb over weights, labels and directions found at most 0.84 | Obsolete; as strict for privacy |
| 9f232d6 | Two uploads share their noise seed; the schedules' estimate weights sums by their jitter; forged models are detectors | The limit of 2.6 is unchanged, with two more schedules. The constant models now give zeros, so the old search would have flattered the leak | Stricter |
| 50f1785 | Random bytes: 0.9, 0.92 and 0.92, then 0.93 | The simulation no longer yields passed probes, but `faulty_hospitals.py` counts all closed rounds | Stricter. It closes the fault below |
| ce4ec59 | `benchmarks/accuracy.py`: a sixteenth of the hospitals drop out, then 2 per 40 | Equal at 40 hospitals, the default | Slightly lighter at other sizes |
| 72afa81 | Models converted to formats 1 and 2 lose the new array | Those formats never had it, and the assertions are unchanged | As strict |
| 8eb6916 | The expected gain is capped by the number of labels | It follows the new definition, at the same tolerance | Obsolete |
| 62c6e10, 3289f80 | The probe's tests moved to modelled links in virtual time; a term's first wait is exempt | Every old case remains with its limit, and further ones are new | Stricter |
| c641284 | The simulation's progress deadline also follows a quarantine that starts after the faults end | In seed 711118, a round that opened at 4.84 s, before the repairs at 5 s, put a link with corrupt key into quarantine at 5.76 s. The next round opened 0.3 s after that ended. The documented rule allows this. But every later quarantine moved the deadline too, so a link that was quarantined again and again would never have failed a seed | Old test wrong, new one **unbounded**. Only quarantines within 45 s of the repairs now count, and the seed passes |
| 7d6aff7 | The cluster test with 14 labels: 2,000 images instead of 1,000, and an AUC above 0.69 instead of 0.65 | Two more runs each gave 0.641 and 0.668 on the old workload, and 0.721 and 0.744 on the new. The higher limit is no gain in strictness, since the task is easier. The old test was right: in simulation its cohort [fell from 0.760 to 0.686](class-contrast.md#small-cohorts-with-14-labels-lose-much-more) since 0.2.0 | **Passes over a real regression, which is disclosed and not fixed.** It is the price of the protection, so the old test is not restored. The checks of formats, refusals and exports are unchanged. This test no longer guards that cohort's accuracy; a seeded simulation should |
| 7d6aff7 | `test_upgrade.py` waits for a leader's status with a job, instead of reading one status | Read, not run. The old call could return a follower's status, or none after 3 s. The job has finished by then, and the round count must still be exact | As strict for the upgrade. It would not notice a short loss of the leader there. The read after the second job has the same race |

Checks of the code in the same range, beside reading it:

| What | Method | Result |
|---|---|---|
| A leader's append to itself (c641284) | Seed 701515, before and after; the branch read | A crash with `KeyError` before, and a pass now. The branch only prompts a follower to fetch entries, and no commit counts it |
| Jobs of 0.2.0 | 36 jobs (labels, protection, optimizer, blocks) advanced at 857656b, and replayed | Every digest equal |
| The [sensitivity proof](class-contrast.md#sensitivity) | Steps 1, 4 and 5 derived again, and compared with the code; steps 2 and 3 read | No error found |

## Changes for 0.4.0

The changes from f49cac0 to bef3913 were checked by a model that had not written the changes. Those that the previous
section lists keep their verdicts. Signatures, format numbers and message texts are omitted.

| Change | Evidence | Verdict |
|---|---|---|
| `tests/conftest.py` seeds all noise, by replacing the contributor's `NoiseSource` | With a constant key planted under that name, 110 tests of contributors, budgets and noise pass. Without the fixture 4 fail, among them `test_zero_update_gets_fresh_noise_...` | **Weaker.** Seeding `secrets` in `noise.py` instead catches that fault again |
| With random clocks, the simulated operator repeats `recover` without limit when the status names a fork or veto | Of 200 seeds, 6 force a recovery, and seed 61 needs a second. If no recovery accepts a loss (planted), 4 more seeds fail without the repeat, and pass with it | **Weaker.** Seed 61, `test_old_disks.py` and the state search still catch that fault. So do random forced recoveries with correct clocks, in 2 of 12 seeds |
| Two planted bugs also remove the new expiry check at the send | With only the older checks after masking and after the response removed, 671 tests of hospitals and masking pass | **Weaker.** Those two checks need a unit test. The check at the send still stops the frame |
| A released ledger's lifetime cost is at least each split's sum, instead of equal | The new definition adds each job's highest split. Equality with that holds for all three releases | **Weaker:** it accepts an overcount. Each job's cost is still exact |
| The cluster test with 14 labels | As above. No seeded simulation of its old cohort exists yet | **Weaker** for small cohorts |
| The recovery property also counts the rounds before a forced recovery | Seed 0 has 12 later rounds, and fails the old count of 20. That count only shows that rounds ran; the limits on time and rate are unchanged | Old test wrong; as strict |
| Aggregator tests wait for an idle leader, and select the round by its phase | The old tests pass too, and the assertions are the same | As strict |
| Hospitals that reach only followers: an interval of 2 s instead of 1 s (97b8a77) | At 1 s, one of 80 rounds lacks a hospital, which reaches the leader directly. The two cut hospitals are in all. With 0.1 s or 0.25 s of latency added to those two, rounds lack them at both intervals | Old test wrong; as strict for those delays |
| The state search has lineages, spare disks, a witness and blobs; one start settles before its recovery | That start also passes unsettled. Only new starts have spare disks or may follow advice. Five planted bugs are new | Stricter |
| Clip symbols: three seeded jobs instead of one unseeded | Read. Both limits apply to each job, and its AUC must be within 0.001 of a job without the fault | Stricter |
| Mock devices have `max_key_age_s=0`; the smallest pad has 5 keys | Any other age now delays the first draw, which has its own test. A planted pad date that ignores the age is still caught | As strict. No cluster test has the default age |
| An extended job keeps its best version; error feedback is not reloaded; a lost job keeps its number | Read. `test_job_updates.py` covers a new best version, and `test_feedback.py` the restart | Obsolete; as strict |
| Renewals compare certificates instead of serial numbers | Read. etcd's keep their serial number, and `test_tls.py` still compares others | As strict |

The five weaker changes were then tightened as the checker proposed; those corrections have had no further check.

Two checks of the simulation became weaker after that, and were tightened again:

| Check | Weakness | Now |
|---|---|---|
| The advice to recover, with the newest log present | Any advice was excused once a disk had been replaced during a round that no hospital saw | Only that of a fork, if the disks do fork, at a round that no hospital ever saw. Of 100 seeds, only 21 has one: its hospitals stopped between their responses and the round's publication |
| One recovery suffices with correct clocks | One fault only | Also the overlapping faults from seed 8 on, until three seeds have forced a recovery. All of the seeds 6 to 89 pass |

## Changes for 0.5.0

A model that had written none of the changes compared each test function of ac01ed3 with that of 6430a4b. Renames, signatures, format numbers and
message texts are omitted. A row with measured figures was run; the others were read.

### Loosened

| Change | Evidence | Verdict and action |
|---|---|---|
| The cluster test with 14 labels: 12 of 16 hospitals contribute, instead of 11 of 15 | Held-out AUC 0.588, 0.608 and 0.614 on the old workload, which gets no feature statistic and so no center. 0.4.0 had to exceed 0.64 | **Hid a regression,** which [pair contrasts](pair-contrast.md) fixed. The old workload is restored, with a limit of 0.69 |
| "A model that detects one label shows its prevalence in no other label" deleted | With two independent labels, the second's column has a norm of 0.045, 0.033 and 0.017 at a prevalence of the first of 0.1, 0.3 and 0.5. The limit was 0.0001 | **A lost property** of the new head. It is now [disclosed](whitened-head.md#what-remains) |
| A hospital with one class sends a norm of 0.7 instead of 0.36 | That term reveals a case mix | **Less protection, for accuracy.** Now disclosed and measured in that entry |
| Training sums and one chosen label: the case of 12 hospitals dropped | The old attack gave 0.04 to 0.10 on the new head, against a limit of 0.5 | Nearly vacuous. Now a forged statistic, with 40, 16 and 12 hospitals, and limits 0.05 above the measured values. It forges no parameters, which matter below 16 |
| The test sum with 12 hospitals: an expected failure at 0.5, then a limit of 0.75 | 0.60 | An inherent limit, with needless slack. Now 0.65 |
| A worse version must be rejected in over 60% of the jobs, instead of 80% | 100% on large validation splits, and 10% on small ones | An inherent limit on small splits. 80% restored for large ones |
| A hung leader with devices, seed 13: two thirds of the rate instead of 70% | It passes at 70%, since the seed's trace has changed | Restored. No seed of the suite now shows that limit |
| A joiner that drops its work: a scripted sequence instead of 80 random seeds | The random search still finds it, in 193 s under load | A script does not test the search. Restored beside it, with a longer timeout |
| An old ledger is restored within 1% instead of a millionth | The rewritten test no longer finished its jobs. With finished ones, the error is 3e-8 | Workload and tolerance restored |
| Forged costs of other jobs count until `site confirm-ledger`, instead of only while they are claimed | | **Weaker by design,** and [disclosed](privacy-costs.md). Liars can block a site's jobs until then, but gain no budget |
| A DICOM file with swapped `Rows` and `Columns`, or with a wrong width and a black border, is read instead of refused | The file is valid DICOM of another image | **Weaker by design:** the guess is [deleted](image-integrity.md), and with it three tests of its false alarms |
| A site whose `decisions.json` is lost pauses, instead of keeping its decisions | The second copy only served downgrades | Weaker for availability. No refusal is cancelled, which is tested |

### Obsolete, as strict, or tests of a limit

| Change | Verdict |
|---|---|
| Lost costs, the placeholder job, costs in the signed statement, charges for gaps in round IDs, resuming a recovered job | Obsolete. `test_restored_ledger.py` tests that an old or lost ledger is restored, and what a recovery costs; `test_real_jobs.py` checks budgets under faults |
| Additive and unprotected jobs of earlier releases | Moved to `released/test_privacy_costs.py`, but through the ledger instead of the daemon |
| Repeats of the centering round, in `test_repeated_centering.py`, `test_balancing.py` and `test_budget.py` | Obsolete. `test_releases.py` tests that no second sum is revealed, and `feature_statistic/test_values.py` the bounds |
| Forks per patient, measured time limits, the search for variances, reused Flower clients | Obsolete. `test_bounded_statistics.py`, `test_hosting.py`, `test_forking.py` and the tests of declared roles hold those promises |
| The step gain, the old preconditioner, the constant rate, "a constant model gives zeros" | Obsolete. From 16 hospitals on, parameters must change no value at all. Below that, no test limits what a forged model reveals |
| Conversion of old jobs, downgrades, the second upgrade, files for earlier releases | Obsolete. `test_replays.py`, `test_log_states.py` and `released/test_rosters.py` open the released data, and the upgrade test still forbids a lower cost |
| `graph` with hubs; a warning about swap; the mark of a restored log; a coordinator's return as a remedy | Obsolete. Each is now a tested refusal or wait |
| Four expected failures about jobs and imports of 0.3.0 or earlier | Deleted, not fixed. They are upgrade steps |
| Expected failures that became passing tests: withheld revocations, a destroyed entry, an unrecorded commit, stopped clocks, a disk that fails during a catch-up, a distant leader, devices that drop keys, unusual JPEG data, a module's prevalence, garbage without the hospital bound | Tests of inherent or documented limits. Each asserts the outcome |
| The same for a restore from before a prune, etcd's delay of 6 s, and a spoiled centering round | Tests of limits that ask for less: the model is only named, and the 6 s are not asserted. **The third limit is harsher than in 0.4.0,** since no statistic remains |
| A cancelled store with a hung write must stay open, instead of close | Old test wrong: closing would release the lock. The daemon's exit is tested instead |
| Wider views were accepted; a second recovery dropped a model | Old tests expected the faults |
| An upload after a replacing snapshot equals the undisturbed one; all three splits are added; the checker allows one update per plan; a leader resigns instead of yielding | Stricter |
| The log's transitions, stock reports, the sensitivity of 1 + 1e-6 in float32, tests that continue an ended job as a new one, calibration with the built-in head | As strict |
| The wait after a rolling restart ignores `job_late`; the checker accepts another model for a round ID after a real job's change | As strict: neither case existed before |

**A failed key server may now cost a round.** No test of the old rule for rounds was deleted: `test_stopped_shard_costs_only_its_links_and_its_copies` concerns the client, and is unchanged.
The new `test_failed_key_server_costs_one_round_and_then_only_its_links` is a strict bound: exactly one lost round, no upload in it, no penalty, and exact sums.
It also passes if missing pads become skips again, so only `test_run_from_a_snapshot_after_the_draw_sends_no_other_upload` guards the new rule.
The weaker promise is [needed](fixed-uploads.md): a choice of skips after the draw is what let a snapshot use pads twice.

### Five loosenings from before 0.4.0

| Loosening | Evidence | Verdict |
|---|---|---|
| The wait for absent hospitals: 4 s instead of 3.1 s | Same workload and seed. Without the scheduler's fix it is 3.6 s, and fails | **Restored** |
| The recovery property's operator repeats `recover` | The repetition is removed, but the system is unchanged. Of the seeds 6110 to 6133 at 79c3d14, 6123 stalls until a second one. The ordinary seeds still repeat it | **The check is restored, and the property is not** |
| The held-out AUC: 0.64 instead of 0.69 | 0.698 to 0.726 in three runs at 79c3d14, and 0.714 to 0.739 in seven at 40f221d, on the new workload, with unseeded noise; 0.60 on the old | **Restored only on an easier workload** |
| The AUC's interval: 0.11 instead of 0.08 | 0.075 to 0.088 in the six jobs, of which two exceed 0.08 | Partly restored: 0.09 for each, and 0.085 for the mean. The rest is a documented limit |
| "As long as each hospital runs once and keeps its ledger"; "resume from the newest disk, or stop" | The ledger now survives the loss of `data/`, and old logs answer no operator until hospitals have compared them | Both texts stay, and are true. Two running copies, and old disks at the hospitals too, are inherent limits |

**Can one `recover` always suffice with wrong clocks?** No: [the argument](recovery-property.md#one-padsum-recover-whatever-the-clocks) is right, with one addition.
The recovered log must also have saved a round; otherwise keeping the log of X would serve both histories. But it proves less than it is used for. It needs all coordinators
to restart and the hospitals to forget, whereas in seed 6123 the two recovered coordinators still run when the third returns. Such stalls are a choice of design, made to keep one rule for dropping saved rounds, and are not shown to be inherent.

### Tests that fail without their fix

Each fix was disabled in a copy of the source at 79c3d14, mostly by changing one line. The named test then failed, and passed on the unchanged source.
Names omit `test_`, and long ones their end.

| Bug | Test |
|---|---|
| Read errors at a start delete the log, or select an older roster | `store_does_not_open_while_a_file_of_its_end_is_unreadable`, `unreadable_roster_does_not_undo_a_revocation` |
| A second recovery drops a hospital's model | `recovery_to_an_earlier_version_keeps_the_finished_model` |
| A backup omits an unarchived last model | `last_model_that_a_prune_could_not_archive_...` |
| A slow clock prunes recent rounds | `retention_of_six_hours_keeps_each_round_that_may_be_recent` |
| A follower that cannot read its log is healthy | `follower_that_stores_nothing_for_an_unknown_cause_...`; **added:** `follower_that_cannot_read_its_disk_is_named_in_every_status` |
| A follower that cannot be dialed stores nothing, and is healthy | `follower_that_cannot_be_dialed_is_named_and_fetches_the_commits`, for each half |
| Hung reads stop all rounds | `rounds_do_not_wait_for_the_reads_of_one_disk` |
| A plug-in that fails everywhere finishes on noise | `failure_at_all_hospitals_is_detected_early`, `stopped_job_ends_its_calls_and_failing_job_pauses_...`, `private_simulation_raises_the_error_...` |
| A Flower client gets no round number, or is reused | `each_fit_has_a_new_client_and_the_state_of_the_last_successful_one`, for each |
| Every hospital trains partition 0 | `client_functions_receive_their_partition` |
| A plug-in's scores or duration reveal a record; its variances are guessed | `record_that_changes_all_scores_...`, `failure_is_charged_and_ready_at_the_signed_duration`, `array_that_may_be_a_variance_or_a_counter_...` |
| `job stop` leaves a running `fit` | `end_of_a_job_ends_its_running_call` |
| A worse warm start is exported as the best | `warm_start_is_evaluated_first_and_stays_the_best_unless_improved` |
| `"vector"` gives a hospital an epsilon of 12 | `whole_hospital_has_the_jobs_epsilon_at_the_vector_level` |
| A site that enrols again has a new budget; recoveries miscount budgets | `new_bundle_of_another_federation_takes_over_...`, `recovery_costs_the_own_charges_only_...`, `empty_disk_counts_an_earlier_job_without_privacy` |
| A memory snapshot uses pads twice | `run_from_a_snapshot_after_the_draw_...`, `each_link_gives_a_sender_one_pad_per_plan`; **added:** `hospital_names_the_plan_of_its_upload_in_each_draw`, since the 158 nearest tests passed with a daemon that omits the plan's hash |
| Coordinators that all start from old disks answer | `coordinators_that_all_start_from_snapshots_answer_no_operator` |
| Pads reach swap; a key's age has a default | `node_with_pads_refuses_swap_...`, `new_device_needs_a_stated_key_age`, `hospital_does_not_start_until_the_key_age_is_stated` |
| Other views join a job; a new site is charged for a removed one | `hospital_with_unknown_or_further_views_refuses_the_job`, `member_add_asks_whether_a_site_is_a_removed_one` |
| Discarded key is in no counter | `every_delivered_byte_is_in_one_total` |
| A subtype is negative for its parent | `subtype_and_its_parent_are_not_negative_for_each_other` |
| A label's own column is ignored | `label_column_that_contradicts_the_findings_...` |
| Unread images are negatives | `cell_without_a_reading_is_missing` |
| Screen captures and raw images get labels | `other_content_of_a_study_is_left_out`, for each |
| An error's advice makes every image negative | `table_of_which_no_cell_is_read_gives_no_negatives` |
| A trailing NUL makes another patient | `spellings_of_an_id_are_one_patient` |
| `--modality` excludes X-rays, and misses reports | `converted_or_derived_radiograph_is_usable`, `filters_leave_out_undecodable_files_...` |
| A study's UID matches nothing; High-Throughput JPEG 2000 gets wrong advice | `study_on_a_disc_is_found_by_its_headers`, `high_throughput_jpeg_2000_is_read` |
| The adapter fails with Flower 1.20 | **Added:** `.ci/run` repeats `test_flower.py` under that version, in which the adapter of 0.4.0 cannot be imported |
| A client cannot import its package | `file_imports_its_own_package_and_the_modules_next_to_it` |
| A float16 backbone cannot be exported | `onnx_backbone_with_another_output_type` |
| `doctor` fails a device without a stated capacity | `tightest_limit_is_named` |
| Temporary directories remain | `temporary_directories_end_with_their_client_or_process` |
| Hubs stall rounds | `unusable_federation_is_refused`, `removal_that_leaves_key_devices_too_few_hubs_...` |
| A hung disk stalls rounds or the exit; `restart` misses a failed etcd member | `rounds_continue_on_three_of_five_...`, `daemon_with_a_hung_write_exits_...`, `route_fault_hides_no_other_fault_...` |
| Large cookies are refused; `status_cost.py` crashes | `one_header_may_fill_the_size_limit`; `smallest_run_prints_its_result`, whose command crashes with the earlier script |
| The "sensitive" threshold is less sensitive; a paused site has "spent too much" | `sensitive_threshold_is_never_less_sensitive_...`, `low_weight_is_no_problem_of_a_paused_site` |
| The docs give a wrong size limit for etcd | None: only text changed |
| `make test` fails without the dicom extra | `.ci/run` first runs without extras. With the import of `gdcm` blocked, `test_misread_input.py` fails in 0.4.0 and passes now |

**The fix for hung reads was incomplete.** On the unchanged source, the case `swap_followers-hung` failed: a restarted replica that had heard only the leader waited without limit for that disk.
c90312f asks the peers that have become live meanwhile. In the same file, the search for a planted read error met a crash first, and now continues to a seed with the expected violation.
The reviewer made both changes; the next section checks them.

### The changes of the two independent checks

A model that had written none of them read these changes.

| Test | Change | Verdict |
|---|---|---|
| `test_accuracy.py` | Nine in ten hospitals is a strict expected failure; three in four passes | **Loosened.** The system has lost accuracy for privacy, and the new limit was chosen after the result |
| `test_estimate.py` | Half as many pairs, at the same tolerance | As strict: it follows from the new rule, and the other limits are unchanged |
| `test_values.py`, reference and coupling | The new rule, also with a growing prefix | Stricter |
| `test_values.py`, equal weights | From 8,002 patients instead of 2,002 | **A weaker promise:** between these sizes, the weight now depends on the size |
| `test_job_agreement.py` | The model's epsilon equals that at the backup; the status shows the budget | Stricter: the old equality asserted the fault |
| `test_privacy_costs.py` | The migration is the last entry | As strict, but no test covered a crash before that entry. One does now |
| `operations/test_jobs.py`, `test_recovery_loss.py`, `test_feature_statistic.py`, `test_statistics.py` | A mock's reply, a helper's fields, an added assertion, a real archive | As strict or stricter |
| `test_read_faults.py` | The search for a planted bug continues after another violation | Acceptable: it still needs the same message within the same seeds |
| `test_only_a_prune_of_the_same_log_...` (judged as proposed) | After its 6 seeds, up to 30 until a blob is deleted | Acceptable: every seed keeps all invariants, and a run without a deletion fails. Coverage is lower: the fault occurs in 2 of 16 seeds instead of 5, so one deletion may be all that is checked |

Reading the seven fixes and c90312f showed three gaps. None was reproduced or has a test:

- After a recovery, the status calls the remaining model's budget an upper bound. It is none if a lost `job update` had raised epsilon.
- `recover` does not warn of a lost job's statistic if the remaining model has one for another backbone or data set.
- c90312f looks for new peers once. One that becomes live during the unlimited wait for a hung disk is not asked.

## A spoiled centering round

Its repeat has a third of the weight. It also ran during the search: on the short list of a random exclusion, which lowers
the weight again, and sometimes with the faulty hospital, so that a third attempt had less still. Statistic rounds are now
probes until the exclusions end, for at most 120 passed probes. One transient wrong sum so delays one by about 20 probes.

| 24 features, 81 rounds; mean AUC of 15 or 20 jobs | No fault | Before | After |
|---|---|---|---|
| 24 hospitals, 1 faulty from the first round | 0.954 | 0.918 | 0.934 |
| 24 hospitals, 1 faulty from the second | 0.954 | 0.949 | 0.949 |
| 40 hospitals, 2 faulty from the first | 0.969 | 0.967 | 0.965, with the weight of a6b878b |

**With 24 hospitals the loss is still 0.014 to 0.027,** in three samples. The center's norm, 0.88, is then estimated at 0.63 to 1.09. More weight for repeats
would weaken the protection of hospitals. A probe before every job's first round should remove most of the loss, but adds a
saved round to each job; 50f1785 has since built it.

## Tests that fail on 0.2.0

"Run" means that the test was copied to commit 857656b and failed there at its assertion. Others use interfaces that the release
lacks, so the fault was reproduced there by a script.

| Fault | Test | On 857656b |
|---|---|---|
| A snapshot per hospital in one frame | `test_snapshot_crosses_the_link_once_...` | Script: a frame of 1.15 GB ends two leaders. Now the leader peaks at 667 MB |
| Frame limit for an inherited round | `test_new_leader_admits_the_responses_...` | Script: 12 refusals, round lost. Now saved |
| One upload turns the aggregators off | `test_wrong_sum_from_an_upload_with_valid_tags_...` (added) | Script: 2 aggregators, then 0 |
| Idle connections are dropped | `test_idle_connections.py` (added; there was none) | Run, both cases |
| Slow fsync at etcd | `test_commits_wait_for_no_fsync_of_etcd` | Run: 9 fsyncs |
| First address drops packets | `test_name_whose_first_address_drops_...`; `test_dial_timeout_covers_...` (added) | Run, with a plain listener; script: no leader |
| Only IPv6 addresses | `test_wildcard_address_listens_on_both_families` | Script: no leader |
| No descriptors | `test_idle_connections_leave_descriptors_...` | Script: the leader exits with errno 24 |
| `HTTPS_PROXY` | `test_etcd_inherits_no_proxy` | Run |
| Data set or clock not ready | `test_exit_codes.py` | Run, four cases |
| Refused key size | `test_device_that_refuses_its_advertised_limits_...`, `test_refused_key_size_is_named` | Run, four cases |
| A failover discards the model | `test_change_of_leader_loads_no_checkpoint` | Run, the crash |
| A catch-up restarts before `Welcome` | `test_catch_up_continues_at_its_offset_...` | Script: three whole snapshots |
| An urgent frame overtakes a resumed one | `test_large_urgent_frame_overtakes_a_resumed_catch_up` (added) | Script: the connection closes |

**The dead first address was only half fixed.** Rounds ran, but no follower's etcd member could join, so there was no failover.
Go dials the addresses of one family in turn, 2 s each, and etcd gives up 1 s after its election timeout of 0.5 s. That timeout now
grows by 2 s per further address of one family, up to three addresses. The cluster is then healthy, and survives its leader's
crash. Names with one address per family are unaffected.

## The last changes for 0.5.0

Judged from the diffs. No test was run, and the figures are the authors'.

| Commit | Change | Evidence | Verdict |
|---|---|---|---|
| 039ce24 | A job's estimated AUC above 0.9, then its exact AUC above 0.95 and the estimate within 4.5 standard errors, each under 0.09 | The unseeded estimate failed once with 0.896. Its standard error is 0.04 to 0.05 in 0.4.0 (120 jobs, lowest 0.908) and now (160, lowest 0.899). The exact AUC is 0.99 +- 0.004 | Old test flaky; no sign of a regression. Stricter for the model, **looser for the estimate**: about 0.79 passes, and so would nearly twice the noise |
| e3e1c16, 7388f23 | 1,000 images: AUC above 0.68, then 0.65. Defined AUCs: 13, then at least 5. The old limits are strict expected failures | The leakage limits lowered 0.705 to 0.673, and 13 to about 8 | **Looser: real regressions, disclosed in the README and not fixed.** The old tests were right. Only the lower limits catch a further loss, and 5 is well below 8 |
| 7388f23 | 2,000 images: the seeded AUC above 0.72 moves from the cluster test to a strict expected failure | It now averages four seeds of a job that the test builds, instead of one run of the cluster's job | **Looser**, and disclosed. No passing seeded limit stands beside it; only the cluster's unseeded 0.715 and 0.69 guard this workload |
| bed30af | Retention: 6 seeds, then up to 30 until a blob is deleted | The first 6 always run, and every seed checks the invariants. The count only shows that the test is not vacuous | As strict for safety; looser only in how often a prune must delete a blob |

## Changes for many jobs

A model that had written none of the changes compared the assertions, marks and constants of each test function of 4553f9af with those of 2481916d, and read the changes to the simulation's checker.
Renames, signatures and message texts are omitted. A row with a result was run; the others were read.

### Less strict, and restored

| Change | Evidence | Verdict and action |
|---|---|---|
| `test_scrubber.py`: the damage moved from offset 2000 to -2000 | The segment's header has grown to 2,293 bytes. With damage there, the replica joins and archives the entries as `.log` instead of `.damaged` | Hid no failure, but dropped a case without knowing its outcome. A header and an entry are now both damaged in turn, and each must keep the lost entry |
| `test_real_jobs.py`: the admission bug is planted at the leader too | The leader's own check hid the planted bug, so it could also hide a real one at the hospitals | Needed, but **covered less.** A new test removes only the leader's check; a hospital must refuse, and no limit be exceeded |
| `test_read_faults.py`: a scripted read error instead of a search of 30 seeds | None of 50 further seeds finds the planted bug either; three crash on it. With the faulty path drawn from the log's files, 7 of 150 find it | A script does not test the search. Restored beside it, with those paths. **The unguided search rarely reaches this bug** |

### Weaker by design

| Change | Verdict |
|---|---|
| `test_lateness.py`: periods of 10.2, 15 and 4.8 s instead of 10.2, 15 and 5.5 | Old test obsolete. Its rounds miss one of 44 intervals of the [fixed grid](late-jobs.md), and 51 of its 602 verdicts are now late. The monitor is stricter, and the test's long rounds are unchanged |
| The simulation's P4 and its fences compare versions per job | That is the promise. A session's fence still covers all jobs, and jobs that share key, sums or cohorts are new violations |
| A moved leader need only answer, instead of lead | It now hands over. Rounds must still continue |
| Two restarted voters of three elect no leader without hospitals (`test_old_disks.py`, and a restart without one replica) | **Less available,** for [a changing number of replicas](three-or-five-coordinators.md), and documented. No operator is answered, as before; two tests now need hospitals for their leader |
| `test_damaged_backup.py` stops the job instead of pausing it | A pause stores no model any more, so the old case has no file to damage |

### Obsolete, or as strict

| Change | Verdict |
|---|---|
| `remaining_training_weight < 0.5` removed | Obsolete. It was the precondition of a test about resuming a recovered job, and a recovery now ends the job. The property had no other reader |
| A second `job start` is no longer refused; no job replaces another; a discarded job keeps its name; ended jobs are still served | Obsolete. A request for an ended job is still refused |
| The archive's bisection test became one of a lookup | Obsolete: the bisection is deleted |
| `test_running_hospital_refuses_the_older_version` deleted | Stricter: the deposed leader must offer no version, also to a running hospital. `test_lying_coordinator.py` still tests the refusal |
| A refusal or a missing approval stays visible during a pause | Stricter: both withhold the models, and two of the three tests also assert the pause |
| Tests of probes, encodings and feedback compare the spent cost instead of the remaining one | As strict: the remaining one now includes the reservation, and would not change with a charge |
| The padding of readiness is tested at the job's runner, in virtual time | As strict: same durations and expected values, and the update reaches the protocol only afterwards |
| The checker looks for zeros in a payload's symbols instead of its packed bytes | Old check wrong for primes just above a power of 2; the length of the run is unchanged |
| A quorum of 23 instead of 21; a second `START` in a slot is refused instead of a third | Stricter |
| Three expected failures about slow key servers and reconnecting sites now pass | Two bodies are unchanged. The third goes through the key client, which now makes the decision |
| The limit of 4 per poll counts snapshots instead of acceptances | As strict for large transfers, which are its purpose |
| `test_job_changes.py` on a real log; `test_log.py` names the job; rosters of earlier releases have the new fields' defaults | As strict or stricter. A refused return to another model must leave the job running |
| The history of device key has segments of 1,024 fingerprints; the daemon's loop is a subclass of uvloop's; the limit is 100 million parameters | As strict: the same assertions on the new constants |
| A hospital that refuses a revoked operator's job must unsubscribe, instead of report that it is not ready | As strict: without a subscription it sends no update |
| An unused blob must stay at first, and leave with its snapshot; the test of the timeout's effect on usable key has a lower rate | Stricter. By its author's account, the second passed without its fix before |
| A stock report 1 microsecond after a loss | As strict: reports are now ordered by time, and the assertions are unchanged |
| `Decline` instead of a closed connection; a renewal without publishing; a released model's version instead of its flag; the planted stall's new argument | As strict, judged only from their authors' descriptions. They follow new interfaces |

Of the 33 numeric limits that the tests have lost or changed since ac01ed3, 32 were already gone at 4553f9af, where the earlier verdicts end. The other is the bisection's.

## The last changes for many jobs

A model that had written none of them read the lines that the tests have lost or changed from 2481916d to 49763b29. Only the Flower test was run for its verdict.

| Change | Verdict and action |
|---|---|
| A Flower app's model: `mu > 0.1`, then `mu > 2 * abs(lr)` | Old limit wrong: clipping leaves 0.078. **New one loose:** it passes with any tiny update, or a wrong `lr`. The ratio was 11.9 and 12.0 in two runs; it must now be within 20% of 12, and `mu` above 0.03 |
| `test_real_jobs.py`: the admission bug is planted in jobs of one round at epsilon 8 | Same assertions, on a workload that reaches the limit. The test without the leader's check uses it too, so a real bug at the hospitals still shows. **The random jobs alone no longer reach that limit** (0 of 20 seeds, by its author) |
| The planted stalls run with `MIN_BUFFERED_PAD_BYTES = 0` | Same seeds and limits, and the property itself runs unpatched. The patch applies with and without the bug. It shows that the unpatched tiny model **cannot see this kind of device stall** |
| `test_upgrade.py` expects two restarted coordinators to wait for upgraded hospitals, instead of an unverified leader | Weaker by design, as for two restarted voters above. The job must still continue once the sites are upgraded |
| `test_broken_hospital.py` takes its baseline after the active rounds | Old test wrong: a round may list an upload from before the fault. Three further rounds must still omit the hospital |
| `test_backfill.py`: the copied segments end at entry 48 instead of 56 | As strict. A segment now needs its successor's header, and the final log must still equal the source's byte for byte |
| The simulation reads a hospital's last model from its disk, instead of from what it has shown | As strict, and closer to the promise |
| A first version is compared once, instead of hashed once | As strict: the count is still 1, and other parameters are still refused |
| Five refused modes of a secret instead of one; the metrics also cover the Grafana dashboard; a refused node restarts with another configuration | Stricter |
| Stand-ins in `test_publication.py`, `test_storage_property.py` and the PyTorch trainer's test | Follow new interfaces, with the same assertions |

## Three late changes

A model that had written none of them read these. It ran the Flower test with Flower installed, and the traffic checker on the recording of the failed run. The resizing tests were only read.

| Change | Verdict |
|---|---|
| 5dbbe03f: the pause check ends when `job resume` starts, instead of 1 s later | Old check wrong: the allowance for late plans moved both ends. The rejected round opened 0.85 s after the command had started, and 0.05 s after a hospital had seen the entry that resumes the job. The recording now passes; both planted errors are still reported, as is that round if the command is removed or moved 0.9 s later. **Narrower by 1 s:** the job was still paused for about 0.8 s of it, and only 1.04 s of this pause is checked, with a round interval of 1 s. Ending at the resuming entry would be stricter. Site pauses and stops are checked as before |
| 217f735c: the Flower project's cluster test skips on `flwr`, instead of on another test module | Stricter: same assertions, and any other import error now fails it. Without Flower it had failed on a partly imported module. With Flower it passes, and `.ci/run` repeats files with a skipped test after installing Flower |
| 49763b29: `grow` in `test_resizing.py` reports the roster for every hospital | As strict: it meets a new precondition of growth, and its two callers keep their assertions. A new test requires growth to wait for the last missing report. The reports are injected; `test_changed_servers.py` grows with those of real hospitals |

## From 5dbbe03f to the release of 0.5.0

A model that had written none of them read the lines that the tests have lost or changed up to e8cde23b. No scenario changed. It ran the tests that it changed; the rest was only read.

| Change | Verdict and action |
|---|---|
| d665cb0a: a device that drops unfetched keys may save rounds in under half of the intervals, instead of none | Old test depended on a race: this seed now saves 3 rounds in 60 s, against 8 with a correct device, and seeds 2 and 3 still save none. **Looser, since nothing required a stall.** The old assertions are restored with the same seed, on a device that holds no copy at all, and no round may be saved. The new test stays beside it; its limit admits no fourth round |
| 391e7129: `test_slow_links.py` plans again after `straggler_timeout_s` | **Looser:** the first decision was ignored, even a plan on the wrong links. Now both are checked, and only a first one that must omit the slow links may be a wait |
| 64a3c91a: the recovery property's operator repeats `padsum recover` if the status advises it | Same timeout and rate. **Narrower:** it no longer requires one recovery to suffice under wrong clocks. It acts only after an accepted loss and on that advice, as in the other modes, and the avoidable case is an expected failure (next row). A needless advice of another cause would pass here under wrong clocks |
| aacaa911: the needed second recovery is a strict expected failure instead of a passing case | Stricter. Only its own exception is expected, which is raised after the rounds have resumed. A new test shows the unavoidable case |
| 535b7e0e: the traffic script repeats a failed `job resume` | Stricter: a failure used to leave the job paused, and now the job must leave that state. A traceback still fails the run |
| Traffic: each planted error runs only the checks that emit its rule | As strict: the same rule must be violated, and the recording passes every check |
| Traffic: one seed in five has no shared capacity, one in seven a large job with seven times the key, and there are more kinds of faults | Broader, but **a seed no longer gives its earlier run**. The suite's run keeps its fault and its jobs, and gains a refusal. The check of fsync now covers entries too |
| `test_small_cohort.py`: the expected failures above 0.68 and 0.72 are gone; the second passes above 0.68 | **An accepted loss, not a repair:** 0.661 and 0.697. The passing limit of 0.65 is unchanged, and `training.md` states the loss against 0.4.0. Not restored, since [the limits on a case mix](co-occurring-findings.md#small-rosters-and-what-it-costs) cause it |
| The expected failures for beating nine in ten hospitals, and for 13 defined labels, are gone | Likewise unmet aims that became stated limits. The passing limits, three in four and 5 labels, are unchanged |
| `test_small_rosters.py`: the class contrasts' norm may be 1.31 at 14 hospitals and 1.44 from 16, instead of 1.18 | **Looser by design.** The test pins what was measured, and the leak was measured again at 12, 16 and 40 hospitals, but not at 14 or 20, nor under liars at 12. Pair contrasts keep 1.18, and a new test bounds the leak of eight jobs |
| `test_local_work.py` has a third input | Stricter for the upper bound. The lower one only shows that the bound is reached, which the new input may now do |
| `test_values.py`: windows instead of prefixes; full weight from 12,002 patients instead of 8,002 | Follows the rule, with every earlier case of the coupling. The limit of 0.3 is unchanged; 0.4 applies only to the new case of 8,000 patients, which the manual states |
| Four expected failures now pass: a shared center, independent labels, a rare class, and a large upload off the event loop | Stricter, with the same assertions or more |
| `test_spent_budget.py` expects "Its budget in that log" | As strict; the old wording was wrong after a lost update |
| Renamed accessors and functions, and stand-ins with new arguments | Same assertions. `test_aggregators.py` still requires the copy to be added |
| 76870cbd, in the source: `wait_for_count` waits up to 10 s for the disks | It reports no growth early. The condition is unchanged: the leader has only the new count, and every replica's disk has recorded the commit index of the first such status. Only the timeout grew. A test of a disk that stays behind is added |
| 1328382c: `test_own_data_and_models.py` applies its 180 s to each round, instead of to the whole job | Old test wrong: it timed the machine, and 26 of 40 rounds were saved on two shared cores. **Looser in time only:** a stall still fails after 180 s, a job that never ends after pytest's 600 s, and the results' assertions are unchanged. A job that is three times slower would now pass, which the benchmarks must show |
| 67f47f96: a new expected failure for seed 7203013 | Replaces no assertion. It accepted any `ViolationError`, so also one of another promise, and now only the low rate |
| e898b8f3: `test_plugin_failures.py` sets `max_active_rounds = 1` | Old test depended on a race: on two cores a second round was active at the detection, and a pause lets it finish, as the manual now states. Same assertions, still with exactly one round per pause. **Narrower:** no test covers this pause with the default of 3 active rounds, where up to 2 more rounds spend budget. Read, not run |
| 57f1d0d8: `test_devices.py` passes the initial parameters to `sum_features`, instead of perturbed ones | Old test wrong since a6ea79a7. **The refusal hides no bug:** centering needs `round_count == 0`, so a repeat has the signed parameters too; a warm start with an encoder has no centering round; and `job start` without a model file recomputes the fingerprint. Same tolerance. **Slightly narrower:** it would now pass if `sum_features` ignored `parameters` on the device. Gradients and logits still use perturbed ones. Read, not run |
| "Scale a Flower test's training_s with the cores that its hospitals share": `training_s` is 5 from 16 cores on, and 40 on two | Old test wrong: it timed 11 imports of Flower on shared cores. **Hides no product bug:** the manual states that `training_s` includes the import, that the job pauses if most hospitals exceed it, and to raise it. `test_plugin_failures.py` still tests that pause. Same assertions, and the same limit from 16 cores on. **Looser in time only** on fewer cores, where a slower plug-in start would pass. `sched_getaffinity` ignores cgroup CPU quotas, so the test can still fail in a container with one. Read, not run |

## A site that has left

| Change | Verdict |
|---|---|
| 56a44e15: `test_site_that_has_left_refuses_the_current_job_and_stores_it_only_after_rejoining` also needs an approval, and is renamed | Stricter. All old assertions remain, and a refused job is no longer stored after a rejoining alone, which was the bug |
