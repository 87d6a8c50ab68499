rule_files: [../../deploy/alerts.yml]
tests:
  - name: a dead key server pages with its name, and a paused site does not alert
    interval: 1m
    input_series:
      - {series: 'padsum_is_leader', values: 1x20}
      - {series: 'padsum_health{level="critical"}', values: 1x20}
      - {series: 'padsum_problems{severity="critical",cause="key_source_unreachable",subject="key-server-1"}', values: 1x20}
      - {series: 'padsum_problems{severity="warning",cause="hospital_faulty"}', values: 3x20}
      - {series: 'padsum_problems{severity="notice",cause="hospital_paused"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 1m, alertname: PadsumCritical, exp_alerts: []}
      - {eval_time: 3m, alertname: PadsumNoLeader, exp_alerts: []}
      - eval_time: 3m
        alertname: PadsumCritical
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No round can be saved: key_source_unreachable (key-server-1); see `padsum status`."}
      - eval_time: 16m
        alertname: PadsumDegraded
        exp_alerts:
          - exp_labels: {severity: ticket, cause: hospital_faulty}
            exp_annotations: {summary: "hospital_faulty; see `padsum status`."}
  - name: the loss of all coordinators pages
    interval: 1m
    input_series: [{series: 'up{job="padsum"}', values: 0x5}]
    alert_rule_test:
      - eval_time: 3m
        alertname: PadsumNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No coordinator leads. `padsum status` says what they wait for."}
  - name: a running job without rounds pages, until it is paused
    interval: 1m
    input_series:
      - {series: 'padsum_rounds_saved_total', values: 0+1x10 10x50}
      - {series: 'padsum_job_running', values: 1x45 0x15}
    alert_rule_test:
      - {eval_time: 35m, alertname: PadsumRoundsStalled, exp_alerts: []}
      - eval_time: 42m
        alertname: PadsumRoundsStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A job is running, but no round has been saved."}
      - {eval_time: 50m, alertname: PadsumRoundsStalled, exp_alerts: []}
  - name: only the coordinator that is down pages
    interval: 1m
    input_series:
      - {series: 'up{job="padsum",instance="a"}', values: 0x15}
      - {series: 'up{job="padsum",instance="b"}', values: 1x15}
      - {series: 'padsum_replica_state{instance="b",state="follower"}', values: 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: PadsumReplicaMissing, exp_alerts: []}
      - eval_time: 11m
        alertname: PadsumReplicaMissing
        exp_alerts:
          - exp_labels: {severity: page, job: padsum, instance: a}
            exp_annotations: {summary: "a does not hold the latest rounds."}
  - name: lag pages, and a slow disk does not
    interval: 1m
    input_series:
      - {series: 'padsum_replica_fault{instance="a",cause="lag"}', values: 1x10}
      - {series: 'padsum_replica_fault{instance="b",cause="disk"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: PadsumReplicaLagging, exp_alerts: []}
      - eval_time: 6m
        alertname: PadsumReplicaLagging
        exp_alerts:
          - exp_labels: {severity: page, instance: a, cause: lag}
            exp_annotations: {summary: "a lacks committed entries; see `padsum status`."}
  - name: a slow disk opens a ticket, and lag does not
    interval: 1m
    input_series:
      - {series: 'padsum_replica_fault{instance="a",cause="lag"}', values: 1x10}
      - {series: 'padsum_replica_fault{instance="b",cause="disk"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: PadsumReplicaDegraded, exp_alerts: []}
      - eval_time: 6m
        alertname: PadsumReplicaDegraded
        exp_alerts:
          - exp_labels: {severity: ticket, instance: b, cause: disk}
            exp_annotations: {summary: "The disk of b is clearly worse than the others'."}
  - name: a disk that fills in two days opens a ticket, and one that lasts a month does not
    interval: 1m
    input_series:
      - {series: 'padsum_disk_free_bytes{instance="a"}', values: 2880-1x120}
      - {series: 'padsum_disk_free_bytes{instance="b"}', values: 43200-1x120}
    alert_rule_test:
      - {eval_time: 30m, alertname: PadsumDiskFilling, exp_alerts: []}
      - eval_time: 90m
        alertname: PadsumDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "The disk of a fills within three days. Run `padsum prune`."}
  - name: damaged files page until they are repaired
    interval: 1m
    input_series:
      - {series: 'padsum_damaged_files{instance="a"}', values: 2x20 0x5}
    alert_rule_test:
      - {eval_time: 14m, alertname: PadsumDamagedFiles, exp_alerts: []}
      - eval_time: 16m
        alertname: PadsumDamagedFiles
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a has files that no peer has repaired."}
      - {eval_time: 23m, alertname: PadsumDamagedFiles, exp_alerts: []}
  - name: one abandoned round is tolerated, and many are not
    interval: 1m
    input_series:
      - {series: 'padsum_rounds_saved_total', values: 0+1x40}
      - {series: 'padsum_rounds_abandoned_total', values: 0x9 1x9 2+1x20}
    alert_rule_test:
      - {eval_time: 19m, alertname: PadsumManyRoundsAbandoned, exp_alerts: []}
      - eval_time: 39m
        alertname: PadsumManyRoundsAbandoned
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "More than a tenth of the rounds are abandoned."}
  - name: only a hospital that has missed more than 40 rounds is named
    interval: 1m
    input_series:
      - {series: 'padsum_hospital_rounds_since_included{hospital="East"}', values: 41x40}
      - {series: 'padsum_hospital_rounds_since_included{hospital="West"}', values: 40x40}
    alert_rule_test:
      - {eval_time: 29m, alertname: PadsumHospitalLeftOut, exp_alerts: []}
      - eval_time: 31m
        alertname: PadsumHospitalLeftOut
        exp_alerts:
          - exp_labels: {severity: ticket, hospital: East}
            exp_annotations: {summary: "East has been in none of the last 41 rounds."}
  - name: a certificate alerts 30 days before its expiry
    interval: 1m
    input_series:
      - {series: 'padsum_certificate_expiry_timestamp_seconds{instance="a"}', values: 2592600x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: PadsumCertificateExpiring, exp_alerts: []}
      - eval_time: 11m
        alertname: PadsumCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "The certificate of a expires within 30 days."}
  - name: the latest backup that any coordinator knows counts
    interval: 1m
    input_series:
      - {series: 'padsum_backup_timestamp_seconds{instance="a"}', values: 0x1800}
      - {series: 'padsum_backup_timestamp_seconds{instance="b"}', values: 0x59 3600x1619 100800x120}
    alert_rule_test:
      - {eval_time: 26h30m, alertname: PadsumBackupOverdue, exp_alerts: []}
      - eval_time: 27h30m
        alertname: PadsumBackupOverdue
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "No `padsum backup` has been completed for more than a day."}
      - {eval_time: 29h, alertname: PadsumBackupOverdue, exp_alerts: []}
