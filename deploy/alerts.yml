# Prometheus alert rules. They expect the job "escrowdb" and a "region" label on each target, as in prometheus.yml.
# docs/operations.md has a runbook entry under each alert's name. Test with: promtool test rules deploy/alerts_test.yml
groups:
  - name: escrowdb-correctness
    rules:
      - alert: EscrowDBConservationFailed
        expr: escrowdb_conservation_failed == 1
        labels: {severity: page}
        annotations:
          summary: "The balances of region {{ $labels.region }} do not sum to its net inflow."
      - alert: EscrowDBReplicasDiffer
        expr: escrowdb_replica_mismatches > 0 or increase(escrowdb_replicas_rebuilt_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "A replica on {{ $labels.instance }} differs from another at the same applied index."
      - alert: EscrowDBAlarm
        expr: escrowdb_alarms > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reports an alarm; `escrowdb status` prints it."
      - alert: EscrowDBDiskFilling
        expr: escrowdb_disk_seconds_left < 7 * 86400 or escrowdb_disk_available_bytes < escrowdb_disk_used_bytes / 4
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a week."
      - alert: EscrowDBDiskDamaged
        expr: escrowdb_disk_damages_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data on its disk since it started."
      - alert: EscrowDBDiskQuarantined
        expr: escrowdb_quarantined_disks > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has quarantined an unusable disk, and restarted with an empty one."
      - alert: EscrowDBAuditMissing
        expr: sum by (region) (increase(escrowdb_audits_completed_total[1h])) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Region {{ $labels.region }} has completed no audit for an hour."

  - name: escrowdb-availability
    rules:
      - alert: EscrowDBRegionNotReady
        expr: max by (region) (escrowdb_ready or up{job="escrowdb"} == 0) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node of region {{ $labels.region }} knows a leader for every group."
      - alert: EscrowDBNodeDown
        expr: up{job="escrowdb"} == 0 or escrowdb_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: EscrowDBSlowNode
        expr: avg_over_time(escrowdb_slow[5m]) > 0.5
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The machine of {{ $labels.instance }} keeps stalling, for at least a tenth of the time."
      - alert: EscrowDBGroupUnderReplicated
        expr: escrowdb_replica_voters < 3 and escrowdb_replica_is_leader == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.group }} of region {{ $labels.region }} has fewer than three voters."
      - alert: EscrowDBRecreationBlocked
        expr: escrowdb_dead_replicas > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Region {{ $labels.region }} has not begun to re-create the replicas of a dead node."
      - alert: EscrowDBFrequentElections
        expr: sum by (region) (increase(escrowdb_elections_total[5m])) > 3 * sum by (region) (escrowdb_replica_is_leader)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The leaders of region {{ $labels.region }} keep changing."
      - alert: EscrowDBRegionUnreachable
        expr: min by (region, peer_region) (escrowdb_peer_reachable) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Region {{ $labels.region }} cannot reach region {{ $labels.peer_region }}."
      - alert: EscrowDBReplicationLag
        expr: >-
          max by (region, peer_region) (escrowdb_peer_lag_seconds) > 5
          and min by (region, peer_region) (escrowdb_peer_reachable) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Region {{ $labels.region }} is more than 5 s behind region {{ $labels.peer_region }}."
      - alert: EscrowDBConfigurationSkew
        expr: max(escrowdb_configuration_digest) != min(escrowdb_configuration_digest)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Nodes run different versions of the configuration."

  - name: escrowdb-requests
    rules:
      - alert: EscrowDBRequestsFailing
        expr: >-
          sum by (region) (rate(escrowdb_request_duration_seconds_count{outcome=~"overloaded|unavailable|timeout"}[2m]))
          / sum by (region) (rate(escrowdb_request_duration_seconds_count[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of the requests in region {{ $labels.region }} end in a retryable error."
      - alert: EscrowDBSlowPayments
        expr: >-
          histogram_quantile(0.99, sum by (region, le) (rate(escrowdb_request_duration_seconds_bucket{
          operation=~"transfer|withdraw|deposit|hold|adjust_hold|capture|void|refund|transaction", outcome="ok", cross_region="false"}[5m]))) > 0.03
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 latency of local payments in region {{ $labels.region }} is above 30 ms."
      - alert: EscrowDBRightsMisplaced
        expr: >-
          sum by (region) (rate(escrowdb_request_duration_seconds_count{operation=~"transfer|withdraw|hold|adjust_hold|capture|refund|transaction",
          outcome="ok", cross_region="true", always_cross_region!="true"}[10m]))
          / sum by (region) (rate(escrowdb_request_duration_seconds_count{operation=~"transfer|withdraw|hold|adjust_hold|capture|refund|transaction",
          outcome="ok"}[10m])) > 0.05
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Over 5% of the debits in region {{ $labels.region }} wait for another region."
      - alert: EscrowDBAuthenticationFailures
        expr: sum by (region) (rate(escrowdb_requests_rejected_total{reason=~"unauthenticated|permission_denied"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Region {{ $labels.region }} keeps rejecting tokens."
