# Leads that nobody has followed

From independent tests of 0.4.0, by models. Each was reasoned from the code or seen once, without a control, so none is a known
issue yet. Remove a lead when it has been tried.

**Replication, recovery and backup**

- `padsum restart` does not check the other coordinators again after its drain. Once, a follower restarted while the leader was cut off.
- SIGTERM of a leader can take 110 s in all, more than the supervisors' 90 s.
- `restore` overwrites `replica/commit`, so a log that is moved away and back has an unconfirmed last entry.
- A site that stored a restored log's roster entry may veto the newest log. `job wait` on an old log says that its job is lost.
- A replica in a higher generation ignores a leader of a lower one that covers it, until it restarts.
- A diverged replica with a damaged segment in the suffix to be replaced may never join. So may the only newest disk.
- `backup` may copy from a longer, discarded log. `member publish` waits behind a stuck round.
- Both remaining coordinators, restarted right after the removal of a dead one, waited for it. The status stays degraded after such a removal.
- Damaged blobs and missed prunes run in one simulation test, not in the default seeds. The simulation has one job only.
- 150 hospitals on two cores saved no round at 0.3.0, and one unrecorded seed in 160 failed the recovery property. Neither was tried again.
- Hung disks once gave gaps of 14 and 17 s. A coordinator whose dials are refused changes its state many times a second.
- A backup accepts the loss of a blob that only an absent coordinator holds, and `--retention-days` may then prune it.
- A crash of all coordinators just after a commit hides that round from reads without a leader.
- A full coordinator that missed a prune needs more space if a checkpoint exceeds its reserve of 96 MiB.

**Membership and sites**

- After `join` with a replaced key, a daemon that has not restarted uses the new TLS key with the old signing key.
- After the way back, the old authority signs a roster without the key record, which an upgraded node refuses as a fork.
- Two concurrent `member add` without names may return one member. `member remove` of a hospital often costs the open round.
- A `site.toml` that loses its `require_approval` line turns it off. A stopped site that deletes both files of its decisions is active again.
- Under 0.2.0, a site's `job list` fails while it holds a model of format 4. The audit log's directory is created without a sync.
- A 0.1.0 job whose abandoned evaluations have spent the validation budget may not be convertible by `job update`.

**Privacy budgets**

- An import before a site's first round of 0.4.0 has no record of splits to compare with.
- Restarts reset the count of attempts, so more than six abandoned rounds on one version could exceed the status's cap.
- A standby copy that uploads only in abandoned rounds is not noticed.
- New pseudonyms and files for under half of the patients count as unchanged, although `docs/privacy.md` rules that out.
- An old ledger that has revisions is not restored while the job's signer is revoked. Nobody has checked the weights of rosters above 12.
- After a forced recovery, one site's raised ledger raises the job's cost for all at the next job change.
- Since large rosters have less weight, only a third of jobs keep an AUC interval within 0.08. Its test passes on its one seed.
- After any long wait, one hospital's low weight becomes the whole round's limit.

**Key**

- Hung `dec_keys` calls at one device gave gaps of 10 to 25 s, and no stock at one end of a link 27 s or more.
- Hubs with devices, `member add` with devices, and two copies of a key server are untested.

**Import and models**

- A module without any gradient finishes its job. `nn.Unflatten` before a transformer layer fails the ONNX export with a traceback.
- A plug-in that is edited during a job. A GPU plug-in that is slow on real records sends noise at first.

**Not covered by any recorded history:** partitions that drop packets silently, exhausted inodes, and 100 hospitals or more.
