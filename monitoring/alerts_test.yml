# Run with: promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a shard whose nodes are all down has no series, and still counts as unavailable
    interval: 1m
    input_series:
      - {series: 'wintrail_cluster_shards{instance="a"}', values: 2x10}
      - {series: 'wintrail_replica_active{instance="a", shard="0"}', values: 1x10}
      - {series: 'wintrail_replica_active{instance="b", shard="0"}', values: 0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: WintrailShardUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "1 shards have fewer than two running replicas, or none that serves queries"}
  - name: the alert stays through a total outage of any length
    interval: 1m
    input_series:
      - {series: 'wintrail_cluster_shards{instance="a"}', values: 2x10 stale}
      - {series: 'wintrail_replica_active{instance="a", shard="0"}', values: 1x10 stale}
    alert_rule_test:
      - eval_time: 12m
        alertname: WintrailShardUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 shards have fewer than two running replicas, or none that serves queries"}
      - eval_time: 25h
        alertname: WintrailShardUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "1 shards have fewer than two running replicas, or none that serves queries"}
  - name: queries that time out get 400, and still raise an alert
    interval: 1m
    input_series:
      - {series: 'wintrail_queries_total{instance="a"}', values: 0+10x30}
      - {series: 'wintrail_refused_queries_total{instance="a"}', values: 0+5x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: WintrailQueriesRefused
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "More than 20% of queries time out or exceed another limit"}
  - name: dropped connections have no status, and still raise an alert
    interval: 1m
    input_series:
      - {series: 'wintrail_http_dropped_connections_total{instance="a"}', values: 0+10x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: WintrailConnectionsDropped
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a closes new connections without a response"}
  - name: one node that is cut off from the store is not a lost quorum
    interval: 1m
    input_series:
      - {series: 'wintrail_store_has_quorum{instance="a"}', values: 0x10}
      - {series: 'wintrail_store_has_quorum{instance="b"}', values: 1x4 0x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: WintrailStoreNoQuorum, exp_alerts: []}
      - eval_time: 7m
        alertname: WintrailStoreNoQuorum
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The coordination store has no quorum, so inserts are refused"}
  - name: an active replica lags, and a rebuilding one does not
    interval: 1m
    input_series:
      - {series: 'wintrail_replica_log_position{instance="a", shard="0"}', values: 1000x10}
      - {series: 'wintrail_replica_position{instance="b", shard="0"}', values: 500x10}
      - {series: 'wintrail_replica_active{instance="b", shard="0"}', values: 1x10}
      - {series: 'wintrail_replica_position{instance="c", shard="0"}', values: 0x10}
      - {series: 'wintrail_replica_active{instance="c", shard="0"}', values: 0x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: WintrailReplicaLagging
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, shard: "0"}
            exp_annotations: {summary: "Shard 0 on b is 500 log entries behind"}
  - name: refusals count as failed inserts, and bad requests do not
    interval: 1m
    input_series:
      - {series: 'wintrail_inserts_total{format="ndjson"}', values: 0+1000x30}
      - {series: 'wintrail_failed_inserts_total{code="bad_request"}', values: 0+500x30}
      - {series: 'wintrail_failed_inserts_total{code="overloaded"}', values: 0x15 100+100x14}
    alert_rule_test:
      - {eval_time: 14m, alertname: WintrailInsertsFailing, exp_alerts: []}
      - eval_time: 28m
        alertname: WintrailInsertsFailing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "More than 1% of inserts fail"}
  - name: one node's expiring certificate alerts until it is renewed
    interval: 1m
    input_series:
      - {series: 'wintrail_certificate_expiry_timestamp_seconds{instance="a", certificate="peer"}', values: 864060x4 70000000x5}
      - {series: 'wintrail_certificate_expiry_timestamp_seconds{instance="b", certificate="peer"}', values: 70000000x10}
    alert_rule_test:
      - eval_time: 1m
        alertname: WintrailCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, certificate: peer}
            exp_annotations: {summary: "The peer certificate expires in 10d 0h 0m 0s"}
      - {eval_time: 8m, alertname: WintrailCertificateExpiring, exp_alerts: []}
  - name: a coordinator is down only if no node sees it vote
    interval: 1m
    input_series:
      - {series: 'wintrail_coordinator_voting{instance="a", coordinator="x"}', values: 0x10}
      - {series: 'wintrail_coordinator_voting{instance="b", coordinator="x"}', values: 0x10}
      - {series: 'wintrail_coordinator_voting{instance="a", coordinator="y"}', values: 0x10}
      - {series: 'wintrail_coordinator_voting{instance="b", coordinator="y"}', values: 1x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: WintrailCoordinatorDown
        exp_alerts:
          - exp_labels: {severity: warning, coordinator: x}
            exp_annotations: {summary: "The coordinator at x is down or does not vote"}
  - name: an alarm that the coordinators clear does not alert, and a lasting one does
    interval: 1m
    input_series:
      - {series: 'wintrail_store_refuses_writes{instance="a"}', values: 0 1 0 0 1x6}
    alert_rule_test:
      - {eval_time: 3m, alertname: WintrailStoreRefusesWrites, exp_alerts: []}
      - eval_time: 7m
        alertname: WintrailStoreRefusesWrites
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The coordination store refuses writes, so inserts fail"}
  - name: a disk is reported once it stays slow
    interval: 1m
    input_series:
      - {series: 'wintrail_disk_slow{instance="a"}', values: 1x5}
      - {series: 'wintrail_disk_slow{instance="b"}', values: 0 0 0 1 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: WintrailDiskSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has a slow disk"}
  - name: a disk that cannot take parts is named with its cause
    interval: 1m
    input_series:
      - {series: 'wintrail_disk_problem{instance="a", code="disk_full"}', values: 1x5}
      - {series: 'wintrail_disk_problem{instance="a", code="disk_failure"}', values: 0x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: WintrailDiskUnwritable
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, code: disk_full}
            exp_annotations: {summary: "a cannot store parts: disk_full"}
