# Fitting the operators' usual tools

A trial installation of 0.4.0 found no liveness endpoint, no Grafana dashboard and nothing that showed stopped backups.
`journalctl -p warning` listed 0 of 25 warnings and errors, a secret as Kubernetes mounts it was refused, and the documented
`pip install` chose cryptography 51.0.1 where the lock file has 50.0.2. Three of the twelve alerts had a test case, and CI skipped that test.

## The age of the backup

| Option | For | Against |
|---|---|---|
| A file for node_exporter's textfile collector | No new request | A second exporter and scrape job, on the backup's machine. If that machine is retired, the series vanishes |
| An entry in the round log | One value for all replicas | A read-only operator would write to the log, and a backup without a leader could not report |
| **A request that each coordinator stores beside the log** | Uses the documented scrape job, and needs no leader | The replicas can differ, so queries take the maximum |

The coordinator takes the time from its own clock, so a wrong clock on the backup's machine cannot silence the alert.
It stores the time in a file, since otherwise a rolling restart would raise the alert. An unknown time is 0, not an absent series: a federation
that has never had a backup needs the alert most. A backup that lacks files which an absent coordinator may hold does not report.
Any operator's backup counts, also an auditor's single one, which can hide a dead timer for one more day.

## The others

- **Liveness** tests only the event loop. The existing `/health` is the federation's verdict: a probe on it would restart all coordinators when a key server fails.
  A key server has no port without mutual TLS, and does not get one for this.
- **Priorities** are `<N>` prefixes, written only if `JOURNAL_STREAM` names the device and inode of standard error. Its mere presence does not suffice: under a unit, `padsum up`
  passes it to nodes that write JSON files. The native protocol would have needed a library, and `SyslogLevel=err` would have made a plug-in's prints errors.
- **Mode 0440** is the only accepted mode with group bits. 0640 and 0660 are what a careless copy gives, and stay refused.
  The group is not compared with the process's, because `doctor` runs as root too and must agree with the daemon.

## Tests

Debian's Prometheus 2.42 was used; conda-forge's 2.34 has no `promtool`. `promtool test rules` covers the delays and thresholds of all 13 alerts on synthetic series, in 4 s.
A server scrapes a real cluster with the configuration from the manual, through a missing backup, a stopped key server and a lost majority. There the test accepts
pending alerts, since their delays reach an hour. It also runs each query of the Grafana dashboard and requires a value. No rule needed a change.
The dashboard has not been opened in Grafana itself, which neither Debian nor conda-forge packages.

The units ran once under systemd 252, in a Debian 12 container of `systemd-nspawn`: 12 hospitals, three coordinators and a key server from `install-service`, and the backup units by the manual's commands.
The timer, overridden to every minute, made incremental backups of 36 and 58 rounds, the first just after a coordinator's SIGKILL. systemd restarted that coordinator, and no round was abandoned.
`journalctl -p warning` selected 14 of 1,111 lines, and a fatal error of `backup` had priority 3. The first attempt failed, because the bundles lay inside the output of `init`, which only its owner may enter.

Three clusters in one network namespace exposed a bug: two hospitals with the same default metrics port both passed `bind`, because of `SO_REUSEADDR`.
The second failed in `listen`, outside the handler that picks a free port, and exited.
