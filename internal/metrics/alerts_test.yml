rule_files: [../../deploy/alerts.yml]
tests:
  - name: the leader disappears while one cursor is stopped
    interval: 1m
    input_series:
      - {series: 'quorlog_is_leader{instance="a"}', values: 1x30 stale}
      - {series: 'quorlog_end_offset{instance="a"}', values: 0+1000x30}
      - {series: 'quorlog_cursor_next_offset{instance="a", cursor="billing"}', values: 500x30}
      - {series: 'quorlog_cursor_next_offset{instance="a", cursor="analytics"}', values: 0+990x30}
    alert_rule_test:
      - {eval_time: 30m, alertname: QuorlogNoLeader}
      - eval_time: 33m
        alertname: QuorlogNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No voter leads, so appends are refused. Run `quorlog status`."}
      - eval_time: 25m
        alertname: QuorlogCursorBehind
        exp_alerts:
          - exp_labels: {severity: warning, cursor: billing}
            exp_annotations: {summary: Cursor billing is over 15 minutes behind the log.}
