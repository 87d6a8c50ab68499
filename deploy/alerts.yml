# Example Prometheus alerts for the default cadence of one round every three minutes. See docs/monitoring.md.
groups:
  - name: padsum
    rules:
      - alert: PadsumNoLeader
        expr: max(padsum_is_leader) == 0 or absent(padsum_is_leader)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No coordinator leads. `padsum status` says what they wait for."}
      - alert: PadsumRoundsStalled
        expr: max(increase(padsum_rounds_saved_total[15m])) == 0 and max(padsum_job_running) == 1
        for: 15m
        labels: {severity: page}
        annotations: {summary: "A job is running, but no round has been saved."}
      - alert: PadsumReplicaMissing
        expr: up{job="padsum"} == 0 or padsum_replica_state{state!~"leader|follower"} == 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not hold the latest rounds."}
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
      - alert: PadsumKeyShortage
        expr: padsum_waiting{cause="key_shortage"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The links cannot pay for a round at their present rates."}
      - alert: PadsumLinkQuarantined
        expr: padsum_links_quarantined > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} links are corrupt or deliver no key."}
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
