# Example Prometheus alert rules for one cluster, scraped as the job "quorlog".
groups:
  - name: quorlog
    rules:
      - alert: QuorlogNoLeader
        expr: absent(quorlog_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No voter leads, so appends are refused. Run `quorlog status`.
          runbook: docs/alerts.md#quorlognoleader
      - alert: QuorlogCommitsStalled
        expr: quorlog_commit_stalled == 1 and quorlog_is_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No majority of the voters can store appends, so they are refused. Run `quorlog status`.
          runbook: docs/alerts.md#quorlogcommitsstalled
      - alert: QuorlogSuperseded
        expr: quorlog_superseded == 1 and quorlog_is_leader == 1
        labels: {severity: critical}
        annotations:
          summary: Another cluster has superseded this one, so it refuses every write. Run `quorlog status`.
          runbook: docs/alerts.md#quorlogsuperseded
      - alert: QuorlogVoterDown
        expr: min(sum by (instance) (quorlog_members{role="voter", state!="alive"})) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the voters are down. Run `quorlog status`."
          runbook: docs/alerts.md#quorlogvoterdown
      - alert: QuorlogMemberUnavailable
        expr: up{job="quorlog"} == 0 or quorlog_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
          runbook: docs/alerts.md#quorlogmemberunavailable
      - alert: QuorlogFrequentElections
        expr: max(quorlog_term) - max(quorlog_term offset 15m) > 5
        labels: {severity: warning}
        annotations:
          summary: "The term rose by {{ $value }} in 15 minutes. Run `quorlog elections`."
          runbook: docs/alerts.md#quorlogfrequentelections
      - alert: QuorlogAppendsFailing
        expr: >
          sum(rate(quorlog_appends_total{result=~"overloaded|no_quorum|outcome_unknown|storage_full|lagging"}[5m]))
          / sum(rate(quorlog_appends_total[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of appends fail."
          runbook: docs/alerts.md#quorlogappendsfailing
      - alert: QuorlogAppendsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(quorlog_append_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of appends is {{ $value | humanizeDuration }}."
          runbook: docs/alerts.md#quorlogappendsslow
      - alert: QuorlogDiskSlow
        expr: histogram_quantile(0.99, rate(quorlog_disk_sync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          runbook: docs/alerts.md#quorlogdiskslow
      - alert: QuorlogDiskFilling
        # With a working archive the log stops growing at the local window, so its trend predicts nothing.
        expr: >
          (quorlog_disk_free_bytes / quorlog_disk_size_bytes < 0.15
          or predict_linear(quorlog_disk_free_bytes[1h], 6 * 3600) < 0 unless quorlog_archive_failing == 0)
          and on (instance) quorlog_member_info{role="voter"}
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 85% full, or fills within 6 hours."
          runbook: docs/alerts.md#quorlogdiskfilling
      - alert: QuorlogArchiveStopped
        # The voters then hold the only copy of new events, and their disks fill.
        expr: quorlog_archive_failing == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive. Run `quorlog status`."
          runbook: docs/alerts.md#quorlogarchivestopped
      - alert: QuorlogArchiveBehind
        expr: quorlog_archive_lag_seconds > 3600
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports that the archive is over an hour behind. Run `quorlog status`."
          runbook: docs/alerts.md#quorlogarchivebehind
      - alert: QuorlogReplicaBehind
        expr: >
          quorlog_end_offset < scalar(max(quorlog_end_offset offset 5m))
          and on (instance) quorlog_member_info{role!="gateway"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over 5 minutes behind the log."
          runbook: docs/alerts.md#quorlogreplicabehind
      - alert: QuorlogCursorBehind
        # A Kafka group counts by its highest cursor, because that of an idle partition does not move. One that has read everything has no lag.
        expr: >
          label_replace(max by (group) (label_replace(quorlog_cursor_next_offset, "group", "$1", "cursor", "(.+?)(@[^@:]+:[0-9]+)?")), "cursor", "$1", "group", "(.+)")
          < scalar(max(quorlog_end_offset offset 15m))
          unless on (group) max by (group) (label_replace(quorlog_cursor_lag_events, "group", "$1", "cursor", "(.+?)(@[^@:]+:[0-9]+)?")) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Cursor {{ $labels.cursor }} is over 15 minutes behind the log."
          runbook: docs/alerts.md#quorlogcursorbehind
      - alert: QuorlogConnectionsNearLimit
        expr: quorlog_client_connections / quorlog_client_connection_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its client connections. Find a client that leaks them, or raise the descriptor limit."
          runbook: docs/alerts.md#quorlogconnectionsnearlimit
      - alert: QuorlogCertificateExpiring
        expr: quorlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/alerts.md#quorlogcertificateexpiring
      - alert: QuorlogTokensExpiring
        expr: quorlog_expiring_tokens > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Tokens of clients of {{ $labels.instance }} expire soon. Its /v1/status names them."
          runbook: docs/alerts.md#quorlogtokensexpiring
      - alert: QuorlogExpiredTokenRefused
        expr: increase(quorlog_token_refusals_total{reason="expired"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses clients whose tokens have expired. Its /v1/status names them."
          runbook: docs/alerts.md#quorlogexpiredtokenrefused
      - alert: QuorlogTokensRefused
        # An open dashboard or a mistyped token causes a few refusals, and a client that keeps trying causes them for longer.
        expr: increase(quorlog_token_refusals_total{reason!="expired"}[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing tokens that are {{ $labels.reason }}."
          runbook: docs/alerts.md#quorlogtokensrefused
      - alert: QuorlogKafkaRecordsMayBeLost
        expr: increase(quorlog_kafka_unacknowledged_breaks_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A producer with acks=0 lost its connection to {{ $labels.instance }}, and may have lost records. Set acks=all."
          runbook: docs/alerts.md#quorlogkafkarecordsmaybelost
      - alert: QuorlogWarning
        expr: quorlog_warnings > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a warning. Read its /v1/status."
          runbook: docs/alerts.md#quorlogwarning
