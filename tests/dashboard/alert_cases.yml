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
