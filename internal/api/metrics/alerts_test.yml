rule_files: [../../../deploy/alerts.yml]
tests:
  - name: the leader disappears while one cursor is stopped
    interval: 1m
    input_series:
      - {series: 'quorlog_is_leader{instance="a"}', values: 1x30 stale}
      - {series: 'quorlog_end_offset{instance="a"}', values: 0+1000x30}
      - {series: 'quorlog_cursor_next_offset{instance="a", cursor="billing"}', values: 500x30}
      - {series: 'quorlog_cursor_next_offset{instance="a", cursor="analytics"}', values: 0+990x30}
      - {series: 'quorlog_cursor_next_offset{instance="a", cursor="reports@scans:0"}', values: 0+990x30}
      - {series: 'quorlog_cursor_next_offset{instance="a", cursor="reports@scans:1"}', values: 500x30}
      - {series: 'quorlog_cursor_next_offset{instance="a", cursor="audit@refunds:0"}', values: 500x30}
      - {series: 'quorlog_cursor_lag_events{instance="a", cursor="audit@refunds:0"}', values: 0x30}
      - {series: 'quorlog_cursor_lag_events{instance="a", cursor="billing"}', values: 0+1000x30}
    alert_rule_test:
      - {eval_time: 30m, alertname: QuorlogNoLeader}
      - eval_time: 33m
        alertname: QuorlogNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No voter leads, so appends are refused. Run `quorlog status`.", runbook: "docs/alerts.md#quorlognoleader"}
      - eval_time: 25m
        alertname: QuorlogCursorBehind
        exp_alerts:
          - exp_labels: {severity: warning, cursor: billing, group: billing}
            exp_annotations: {summary: Cursor billing is over 15 minutes behind the log., runbook: "docs/alerts.md#quorlogcursorbehind"}
  - name: client connections approach the limit
    interval: 1m
    input_series:
      - {series: 'quorlog_client_connection_limit{instance="a"}', values: 1000x20}
      - {series: 'quorlog_client_connections{instance="a"}', values: 800x9 900x10}
    alert_rule_test:
      - {eval_time: 14m, alertname: QuorlogConnectionsNearLimit}
      - eval_time: 16m
        alertname: QuorlogConnectionsNearLimit
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a uses over 80% of its client connections. Find a client that leaks them, or raise the descriptor limit.", runbook: "docs/alerts.md#quorlogconnectionsnearlimit"}
  - name: commits stall under a leader
    interval: 1m
    input_series:
      - {series: 'quorlog_is_leader{instance="a"}', values: 1x10}
      - {series: 'quorlog_commit_stalled{instance="a"}', values: 0x4 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: QuorlogCommitsStalled}
      - eval_time: 7m
        alertname: QuorlogCommitsStalled
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "No majority of the voters can store appends, so they are refused. Run `quorlog status`.", runbook: "docs/alerts.md#quorlogcommitsstalled"}
  - name: another cluster supersedes this one
    interval: 1m
    input_series:
      - {series: 'quorlog_is_leader{instance="a"}', values: 1x10}
      - {series: 'quorlog_superseded{instance="a"}', values: 0x4 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: QuorlogSuperseded}
      - eval_time: 7m
        alertname: QuorlogSuperseded
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Another cluster has superseded this one, so it refuses every write. Run `quorlog status`.", runbook: "docs/alerts.md#quorlogsuperseded"}
  - name: a growing log is no alert until the archive fails
    interval: 1m
    input_series:
      - {series: 'quorlog_member_info{instance="a", role="voter"}', values: 1x60}
      - {series: 'quorlog_disk_size_bytes{instance="a"}', values: 1000x60}
      - {series: 'quorlog_disk_free_bytes{instance="a"}', values: 1000-5x60}
      - {series: 'quorlog_archive_failing{instance="a"}', values: 0x30 1x29}
    alert_rule_test:
      - {eval_time: 30m, alertname: QuorlogDiskFilling}
      - eval_time: 45m
        alertname: QuorlogDiskFilling
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The disk of a is over 85% full, or fills within 6 hours.", runbook: "docs/alerts.md#quorlogdiskfilling"}
  - name: tokens expire, the archive stops and producers without acknowledgements break
    interval: 1m
    input_series:
      - {series: 'quorlog_expiring_tokens{instance="a"}', values: 0x10 1x20}
      - {series: 'quorlog_token_refusals_total{instance="a", reason="expired"}', values: 0x20 1x10}
      - {series: 'quorlog_token_refusals_total{instance="a", reason="missing"}', values: 0x20 3x10}
      - {series: 'quorlog_token_refusals_total{instance="a", reason="invalid"}', values: 0x10 1+1x20}
      - {series: 'quorlog_kafka_unacknowledged_breaks_total{instance="a"}', values: 0x20 1x10}
      - {series: 'quorlog_archive_failing{instance="a"}', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: QuorlogTokensExpiring}
      - eval_time: 30m
        alertname: QuorlogTokensExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Tokens of clients of a expire soon. Its /v1/status names them.", runbook: "docs/alerts.md#quorlogtokensexpiring"}
      - {eval_time: 9m, alertname: QuorlogExpiredTokenRefused}
      - eval_time: 30m
        alertname: QuorlogExpiredTokenRefused
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, reason: expired}
            exp_annotations: {summary: "a refuses clients whose tokens have expired. Its /v1/status names them.", runbook: "docs/alerts.md#quorlogexpiredtokenrefused"}
      - {eval_time: 9m, alertname: QuorlogTokensRefused}
      - eval_time: 30m
        alertname: QuorlogTokensRefused
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, reason: invalid}
            exp_annotations: {summary: "a keeps refusing tokens that are invalid.", runbook: "docs/alerts.md#quorlogtokensrefused"}
      - {eval_time: 9m, alertname: QuorlogKafkaRecordsMayBeLost}
      - eval_time: 30m
        alertname: QuorlogKafkaRecordsMayBeLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "A producer with acks=0 lost its connection to a, and may have lost records. Set acks=all.", runbook: "docs/alerts.md#quorlogkafkarecordsmaybelost"}
      - {eval_time: 9m, alertname: QuorlogArchiveStopped}
      - eval_time: 30m
        alertname: QuorlogArchiveStopped
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a cannot use the archive. Run `quorlog status`.", runbook: "docs/alerts.md#quorlogarchivestopped"}
