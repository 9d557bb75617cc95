groups:
  - name: canopy
    rules:
      - alert: CanopyShardUnavailable
        expr: max by (shard) (canopy_shard_info) unless on (shard) (canopy_replica_serving == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} does not serve. Run `canopy status`.

      - alert: CanopyNoHealthyController
        expr: absent(canopy_healthy == 1 and on (instance) canopy_controller_active)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller can perform a failover. Check the controllers and etcd.

      - alert: CanopyProcessDown
        expr: up{job="canopy"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The process at {{ $labels.instance }} does not answer. Read its log and restart it.

      - alert: CanopyProcessUnhealthy
        expr: canopy_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Read the cause at {{ $labels.instance }}/health.

      - alert: CanopyFrequentFailovers
        expr: max(increase(canopy_failovers_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: Over 5 failovers in 15 minutes. Check the network and failure_timeout_ms.

      - alert: CanopyRequestsBlocked
        expr: canopy_longest_wait_seconds > 5
        labels: {severity: warning}
        annotations:
          summary: A request on shard {{ $labels.shard }} is blocked. Run `canopy blocked`.

      - alert: CanopySlowCommits
        expr: histogram_quantile(0.99, rate(canopy_commit_latency_seconds_bucket[1m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 at {{ $labels.instance }} is over 100 ms. Check its disk and its backups.

      - alert: CanopyServerSaturated
        expr: rate(canopy_busy_seconds_total[1m]) > 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The server at {{ $labels.instance }} is saturated. Run `canopy top`.

      - alert: CanopyNearCapacity
        expr: canopy_capacity_used_bytes / canopy_capacity_limit_bytes > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.resource }} of {{ $labels.instance }} is over 80% full. Add servers.

      - alert: CanopyBalancerPaused
        expr: max(canopy_balancer_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The balancer is paused. Run `canopy balancer resume`.
