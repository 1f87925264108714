# Region "bad" triggers every alert, and region "good" none.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - {series: 'up{region="good", job="escrowdb"}', values: 1x90}
      - {series: 'up{region="bad", job="escrowdb"}', values: 1x90}
      - {series: 'escrowdb_ready{region="good"}', values: 1x90}
      - {series: 'escrowdb_ready{region="bad"}', values: 0x90}
      - {series: 'escrowdb_conservation_failed{region="good"}', values: 0x90}
      - {series: 'escrowdb_conservation_failed{region="bad"}', values: 1x90}
      - {series: 'escrowdb_replica_mismatches{region="good"}', values: 0x90}
      - {series: 'escrowdb_replica_mismatches{region="bad"}', values: 2x90}
      - {series: 'escrowdb_disk_seconds_left{region="good"}', values: 700000x90}
      - {series: 'escrowdb_disk_seconds_left{region="bad"}', values: 600000x90}
      - {series: 'escrowdb_disk_damages_total{region="good"}', values: 0x90}
      - {series: 'escrowdb_disk_damages_total{region="bad"}', values: 1x90}
      - {series: 'escrowdb_quarantined_disks{region="good"}', values: 0x90}
      - {series: 'escrowdb_quarantined_disks{region="bad"}', values: 1x90}
      - {series: 'escrowdb_slow{region="good"}', values: 0x77 1 0x11}
      - {series: 'escrowdb_slow{region="bad"}', values: 1x77 0 1x11}
      - {series: 'escrowdb_alarms{region="good"}', values: 0x90}
      - {series: 'escrowdb_alarms{region="bad"}', values: 1x90}
      - {series: 'escrowdb_audits_completed_total{region="good"}', values: 0+1x90}
      - {series: 'escrowdb_audits_completed_total{region="bad"}', values: 5x90}
      - {series: 'escrowdb_replica_voters{region="good", group="shard-0"}', values: 3x90}
      - {series: 'escrowdb_replica_voters{region="bad", group="shard-0"}', values: 2x90}
      - {series: 'escrowdb_dead_replicas{region="good"}', values: 0x90}
      - {series: 'escrowdb_dead_replicas{region="bad"}', values: 1x90}
      - {series: 'escrowdb_replica_is_leader{region="good", group="shard-0"}', values: 1x90}
      - {series: 'escrowdb_replica_is_leader{region="bad", group="shard-0"}', values: 1x90}
      - {series: 'escrowdb_elections_total{region="good"}', values: 1x90}
      - {series: 'escrowdb_elections_total{region="bad"}', values: 0+2x90}
      - {series: 'escrowdb_peer_reachable{region="good", peer_region="a"}', values: 1x90}
      - {series: 'escrowdb_peer_reachable{region="bad", peer_region="a"}', values: 0x90}
      - {series: 'escrowdb_peer_reachable{region="good", peer_region="b"}', values: 1x90}
      - {series: 'escrowdb_peer_reachable{region="bad", peer_region="b"}', values: 1x90}
      - {series: 'escrowdb_peer_lag_seconds{region="good", peer_region="a"}', values: 1x90}
      - {series: 'escrowdb_peer_lag_seconds{region="bad", peer_region="a"}', values: 0+60x90}
      - {series: 'escrowdb_peer_lag_seconds{region="good", peer_region="b"}', values: 1x90}
      - {series: 'escrowdb_peer_lag_seconds{region="bad", peer_region="b"}', values: 9x90}
      - {series: 'escrowdb_configuration_digest{region="good"}', values: 4x90}
      - {series: 'escrowdb_configuration_digest{region="bad"}', values: 3x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="good", operation="transfer", outcome="ok", cross_region="false"}', values: 0+1000x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="bad", operation="transfer", outcome="ok", cross_region="false"}', values: 0+1000x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="good", operation="transfer", outcome="ok", cross_region="true"}', values: 0+10x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="bad", operation="transfer", outcome="ok", cross_region="true"}', values: 0+100x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="good", operation="transfer", outcome="timeout", cross_region="false"}', values: 0+1x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="bad", operation="transfer", outcome="timeout", cross_region="false"}', values: 0+50x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="good", operation="transfer", outcome="ok", cross_region="false", le="0.03"}', values: 0+999x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="bad", operation="transfer", outcome="ok", cross_region="false", le="0.03"}', values: 0+900x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="good", operation="transfer", outcome="ok", cross_region="false", le="0.05"}', values: 0+1000x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="bad", operation="transfer", outcome="ok", cross_region="false", le="0.05"}', values: 0+1000x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="good", operation="transfer", outcome="ok", cross_region="false", le="+Inf"}', values: 0+1000x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="bad", operation="transfer", outcome="ok", cross_region="false", le="+Inf"}', values: 0+1000x90}
      - {series: 'escrowdb_requests_rejected_total{region="good", reason="unauthenticated"}', values: 0+1x90}
      - {series: 'escrowdb_requests_rejected_total{region="bad", reason="unauthenticated"}', values: 0+100x90}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="EscrowDBConservationFailed", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBReplicasDiffer", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBAlarm", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBDiskFilling", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBDiskDamaged", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBDiskQuarantined", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBAuditMissing", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBRegionNotReady", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBNodeDown", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBSlowNode", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBGroupUnderReplicated", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBRecreationBlocked", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBFrequentElections", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBRegionUnreachable", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBReplicationLag", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBConfigurationSkew"}', value: 1}
          - {labels: '{alertname="EscrowDBRequestsFailing", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBSlowPayments", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBRightsMisplaced", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBAuthenticationFailures", region="bad"}', value: 1}

  # Region "bad" takes only card payments. Region "good" has withdrawals with the durability two_regions.
  - interval: 1m
    input_series:
      - {series: 'escrowdb_request_duration_seconds_count{region="good", operation="withdraw", outcome="ok", cross_region="false", always_cross_region="false"}', values: 0+1000x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="good", operation="withdraw", outcome="ok", cross_region="true", always_cross_region="true"}', values: 0+500x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="bad", operation="hold", outcome="ok", cross_region="false", always_cross_region="false"}', values: 0+1000x90}
      - {series: 'escrowdb_request_duration_seconds_count{region="bad", operation="hold", outcome="ok", cross_region="true", always_cross_region="false"}', values: 0+500x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="bad", operation="capture", outcome="ok", cross_region="false", le="0.03"}', values: 0+900x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="bad", operation="capture", outcome="ok", cross_region="false", le="0.05"}', values: 0+1000x90}
      - {series: 'escrowdb_request_duration_seconds_bucket{region="bad", operation="capture", outcome="ok", cross_region="false", le="+Inf"}', values: 0+1000x90}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing", alertname=~"EscrowDBSlowPayments|EscrowDBRightsMisplaced"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="EscrowDBSlowPayments", region="bad"}', value: 1}
          - {labels: '{alertname="EscrowDBRightsMisplaced", region="bad"}', value: 1}
