# Example Prometheus alerts for the default cadence of one round every three minutes. See docs/monitoring.md.
groups:
  - name: padsum
    rules:
      # These two follow the leader's health verdict. The first has no cause label, so a change of cause does not reset it.
      - alert: PadsumCritical
        expr: max(padsum_health{level="critical"}) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: >-
            No round can be saved:{{ range query "padsum_problems{severity='critical'}" }}
            {{ .Labels.cause }}{{ with .Labels.subject }} ({{ . }}){{ end }};{{ end }} see `padsum status`.
      - alert: PadsumDegraded
        # The window bridges a change of leader.
        expr: max by (cause, subject) (max_over_time(padsum_problems{severity="warning"}[2m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.cause }}{{ with $labels.subject }} ({{ . }}){{ end }}; see `padsum status`."}
      # The others need no leader, or look at trends.
      - alert: PadsumNoLeader
        expr: max(padsum_is_leader) == 0 or absent(padsum_is_leader)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No coordinator leads. `padsum status` says what they wait for."}
      - alert: PadsumRoundsStalled
        # If all running jobs have intervals above 15 minutes, one must also be late and due.
        expr: >-
          max(increase(padsum_rounds_saved_total[15m])) == 0 and max(padsum_job_running) == 1
          unless (
            min(padsum_job_interval_seconds and on (job_number) padsum_job_state{state="running"}) > 900
            unless max(padsum_job_late unless on (job_number) padsum_job_state{cause="pacing"}) == 1
          )
        for: 15m
        labels: {severity: page}
        annotations: {summary: "A job is running, but no round has been saved."}
      - alert: PadsumReplicaMissing
        expr: up{job="padsum"} == 0 or padsum_replica_state{state!~"leader|follower"} == 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not hold the latest rounds."}
      - alert: PadsumReplicaLagging
        expr: padsum_replica_fault{cause="lag"} == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} lacks committed entries; see `padsum status`."}
      - alert: PadsumReplicaDegraded
        expr: padsum_replica_fault{cause!="lag"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.cause }} of {{ $labels.instance }} is clearly worse than the others'."}
      - alert: PadsumDiskFilling
        expr: predict_linear(padsum_disk_free_bytes[6h], 3 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} fills within three days. Run `padsum prune`."}
      - alert: PadsumDamagedFiles
        expr: padsum_damaged_files > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has files that no peer has repaired."}
      - alert: PadsumManyRoundsAbandoned
        expr: max(increase(padsum_rounds_abandoned_total[1h])) > 2 + 0.1 * max(increase(padsum_rounds_saved_total[1h]))
        labels: {severity: ticket}
        annotations: {summary: "More than a tenth of the rounds are abandoned."}
      - alert: PadsumHospitalLeftOut
        expr: padsum_hospital_rounds_since_included > 40
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.hospital }} has been in none of the last {{ $value }} rounds."}
      - alert: PadsumCertificateExpiring
        expr: padsum_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
      - alert: PadsumBackupOverdue
        # A coordinator that was down during a backup has an earlier time. The limit also suits a daily backup.
        expr: time() - max(padsum_backup_timestamp_seconds) > 25 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "No `padsum backup` has been completed for more than a day."}
