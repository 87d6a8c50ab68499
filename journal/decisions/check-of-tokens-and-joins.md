# An independent check of tokens, joins and accepted enrolments

A model that had written none of these fixes read them, and ran them as separate processes with 11 or 12 hospitals on five busy cores. Each trial ran once, unless stated.

| Fix | Trial | Verdict |
|---|---|---|
| Retired coordinators' token | Five become three before the commit of cluster version 2; `member remove` after it, repeated; growth; a second shrinking; a restart of all | Holds. The shared token and the personal one from before the shrinking got 401 everywhere, and the operator's current one 200. A repetition revoked nothing |
| Age of seen key IDs | A full record with every other file dated 30 days ahead. A mock device repeats IDs with new bytes, while the hospital's clock is 20 days ahead, right, or 20 minutes behind, with three kills | Holds. Of 160 repeated IDs, no peer fetched one. No machine was rebooted |
| `join` after a move | Two rotations before the join; the returned bundles from before the move and of the earlier move | Holds. Both stale ones were refused once the site had a later roster. A site that has not seen the second move accepts the first one's bundle, which changes no address |
| Full disks during a move | At the authority, in `join`, at the new coordinator, at the old one and at the key server | Holds. The failed commands changed no file. The new coordinator showed "disk full", the others saved rounds, and it caught up later |
| A finished job without its model | `update`, `resume`, `stop` and `wait`; loss of all models, with no `jobs.json`; `recover --discard-job`; a new job; a restart | Holds. It stays finished, the extension names the missing blob, and the discarded job is "ended" |
| `--accept-log` after an enrolment | A follower of 0.5.0; a declined prompt; handovers; a further enrolment; a follower that is down, and one that is paused | Holds. The declined prompt accepted nothing, and both the leader and its successor waited for the further enrolment |
| No `--offline` in the commit's advice | Only read | No objection |

A wrong clock at a start can make a file of key IDs look older than it is. That can evict only IDs of an earlier process, and only from a full record.
The wait of `max_key_age_s` after each start covers those, as it covers a lost record.

The fix for a generated etcd key was only read.

## Upgrades with plug-ins

A PyTorch job and a Flower job each started under 0.5.0, and ran through mixed sites under both leaders, the commit, an extension and a warm start, twice each. `verify` found no violation.
The first PyTorch run omitted `padsum data upgrade`, so the sites refused the new job, with that advice. The source of 0.5.0 ran with this release's libraries.

## Behaviour that stays

- **A successor that was down at `--accept-log` waits again.** Its status names the command, and the next round ends the wait for good. It errs towards waiting. The manual now says so.
- **A moved key server exits with 1, and a moved coordinator with 2.** The units restart after any code but 2. A key server that moves to another port of its machine thus starts from its new bundle.
  From the old bundle, the restart exits with 2. Both codes were observed, without systemd, and are now in the manual.

## Fixed

- [A rotation logged that a bundle was in use](../bugs/rotation-logged-a-bundle-in-use.md)
- [A training job "lacked hospitals"](../bugs/training-job-lacked-hospitals.md)
- [A cancelled connection logged a traceback](../bugs/cancelled-connection-logged-a-traceback.md)
- [`recover` ignored the statistic of a second backbone](../bugs/recover-ignored-the-statistic-of-a-second-backbone.md)
