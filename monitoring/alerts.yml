# Prometheus alert rules for one cluster whose nodes are scraped as the job "wintrail".
# docs/runbook.md has a section for each alert.
groups:
  - name: wintrail
    rules:
      - alert: WintrailNodeDown
        expr: up{job="wintrail"} == 0 or wintrail_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: WintrailStoreNoQuorum
        expr: max(wintrail_store_has_quorum) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The coordination store has no quorum, so inserts are refused"
      - alert: WintrailCoordinatorDown
        expr: max by (coordinator) (wintrail_coordinator_voting) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The coordinator at {{ $labels.coordinator }} is down or does not vote"
      - alert: WintrailStoreRefusesWrites
        expr: max(wintrail_store_refuses_writes) == 1
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: "The coordination store refuses writes, so inserts fail"
      - alert: WintrailStoreNeedsRestore
        expr: max(wintrail_store_behind) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The coordination store was wiped or rolled back"
      # The other critical alerts need a running node. This one also fires while no node is scraped.
      - alert: WintrailShardUnavailable
        expr: >
          scalar(max(wintrail_cluster_shards) or max(last_over_time(wintrail_cluster_shards[1d])) or vector(1))
          - (count(sum by (shard) (wintrail_replica_active) >= 1 and count by (shard) (wintrail_replica_active) >= 2)
             or vector(0)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have fewer than two running replicas, or none that serves queries"
      - alert: WintrailShardUnderReplicated
        expr: sum by (shard) (wintrail_replica_active) < 3
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} complete replicas"
      - alert: WintrailReplicaProblem
        expr: wintrail_replica_problem == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The replica of shard {{ $labels.shard }} on {{ $labels.instance }} reports a problem"
      - alert: WintrailReplicaLagging
        expr: >
          max by (shard) (wintrail_replica_log_position)
          - on (shard) group_right () (wintrail_replica_position and wintrail_replica_active == 1) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} is {{ $value }} log entries behind"
      - alert: WintrailInsertsFailing
        expr: >
          sum(rate(wintrail_failed_inserts_total{code!~"bad_request|too_large|unsupported|quota_exceeded"}[5m]))
          > 0.01 * sum(rate(wintrail_inserts_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of inserts fail"
      - alert: WintrailInsertsSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(wintrail_http_request_duration_seconds_bucket{right="insert"}[5m])))
          > 2.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of insert latency exceeds 2.5 seconds"
      - alert: WintrailQueriesFailing
        expr: >
          sum(rate(wintrail_http_responses_total{right="query", status=~"5.."}[5m]))
          > 0.05 * sum(rate(wintrail_http_responses_total{right="query"}[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 5% of queries fail"
      - alert: WintrailQueriesRefused
        expr: sum(rate(wintrail_refused_queries_total[5m])) > 0.2 * sum(rate(wintrail_queries_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "More than 20% of queries time out or exceed another limit"
      - alert: WintrailConnectionsDropped
        expr: rate(wintrail_http_dropped_connections_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} closes new connections without a response"
      - alert: WintrailTooManyParts
        expr: max by (shard) (wintrail_replica_parts) > 5000 and max by (shard) (delta(wintrail_replica_parts[15m])) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} parts, and merges are falling behind"
      - alert: WintrailMergesPaused
        expr: max(wintrail_merges_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Merges have been paused for an hour"
      - alert: WintrailDiskFillingUp
        expr: wintrail_disk_free_bytes < 4 * 2^30 or predict_linear(wintrail_disk_free_bytes[1h], 12 * 3600) < 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within 12 hours"
      - alert: WintrailDiskFaults
        expr: increase(wintrail_corrupt_parts_total[1h]) > 0 or increase(wintrail_disk_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged parts or disk errors"
      - alert: WintrailTieringFails
        expr: max by (shard) (wintrail_replica_tier_problem) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} cannot upload or delete objects, or has lost one"
      - alert: WintrailBlocksQuarantined
        expr: wintrail_quarantined_blocks > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds lines that restore-log could not append; run wintrail admin recover-quarantine there"
      - alert: WintrailDeletionUnrepeated
        expr: wintrail_unrepeated_deletions > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not repeat a deletion that restore-log had given up"
      - alert: WintrailCertificateExpiring
        expr: min by (certificate) (wintrail_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate expires in {{ $value | humanizeDuration }}"
      - alert: WintrailDiskUnwritable
        expr: wintrail_disk_problem == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot store parts: {{ $labels.code }}"
      - alert: WintrailDiskSlow
        expr: wintrail_disk_slow == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a slow disk"
      - alert: WintrailExpirySuspended
        expr: max(wintrail_expiry_suspended) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No lines expire until the retention is confirmed after a give-up or a restore"
      - alert: WintrailNoRetention
        expr: max(wintrail_retention_seconds) == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "An upgrade or a first start is unfinished, so the cluster has no retention"
      - alert: WintrailRulesUnhealthy
        expr: sum by (tenant) (wintrail_rules_unhealthy) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} rules of tenant {{ $labels.tenant }} cannot be evaluated or delivered"
      - alert: WintrailRuleFileRefused
        expr: max by (tenant) (wintrail_rule_files_refused) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A rule file of tenant {{ $labels.tenant }} is invalid"
      - alert: WintrailRulesWithoutStandby
        expr: sum by (tenant) (wintrail_rules_without_standby) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} rules of tenant {{ $labels.tenant }} depend on one machine"
