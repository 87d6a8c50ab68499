# Which etcd

etcd 3.7 refused `--experimental-peer-skip-client-san-verification`, and the installer took conda-forge's 3.4.16, which is past
its end of life. In etcd's source, v3.6.0 has both spellings of that flag and v3.7.5 only the short one. `--max-snapshots` is gone
after 3.7, so it is no longer passed; its default keeps five small files.

| Source | Version | Runs on Debian 12 |
|---|---|---|
| conda-forge | 3.4.16 | yes |
| Debian 12 | 3.4.23 | yes |
| Debian stable | 3.5.16 | yes |
| Debian unstable | 3.5.30 | yes |

A fixed order of sources would age, so the installer downloads from each, runs `--version`, and keeps the newest supported one.
That takes 19 s. No 3.6 or 3.7 executable was on offer, so neither has been run. Parsing `--help` instead of the version was
rejected: `doctor` needs the version anyway.

With 3.5.30 and two joining replicas, the first learner twice exited at its start. The likely cause is that the leader removed the
second one's old member meanwhile, so that the member list no longer matched. The leader now changes nothing while a learner joins,
and the next run had no such exit.
