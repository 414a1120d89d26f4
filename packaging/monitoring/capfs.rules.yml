# Alerts for the jobs of prometheus.yml. The gauges capfs_cluster_* are NaN on every server but the
# leader of shard 0, and max() ignores NaN.
groups:
  - name: capfs
    rules:
      - alert: CapfsShardWithoutLeader
        expr: max by (cluster, shard) (capfs_replica_leading) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Shard {{ $labels.shard }} has no leader, so its files are unavailable. Run `capfs status`.'

      - alert: CapfsDataNotWritable
        expr: max by (cluster) (capfs_cluster_data_writable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'The data servers accept no write, because too many are down or full. Run `capfs status`.'

      - alert: CapfsChunksLost
        expr: max by (cluster) (capfs_cluster_lost_chunks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} chunks have no intact copy. Start the data servers that are down, and run `capfs fsck`.'

      - alert: CapfsLastCopy
        expr: |
          max by (cluster) (capfs_cluster_tolerated_disk_losses) == 0
          and max by (cluster) (capfs_cluster_degraded_copysets) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'The loss of one more data disk would lose data. Start or replace the data servers that are down.'

      - alert: CapfsServerDown
        expr: up{job="capfs-server"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer scrapes.'

      - alert: CapfsCopysetsDegraded
        expr: max by (cluster) (capfs_cluster_degraded_copysets) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} copysets lack a complete member. Run `capfs status`.'

      - alert: CapfsLeaderUnstable
        expr: max by (cluster, shard) (changes(capfs_replica_term[15m])) > 8
        labels: {severity: warning}
        annotations:
          summary: 'Shard {{ $labels.shard }} keeps holding elections. Check the disks and the network of its servers.'

      - alert: CapfsReplicaStorageErrors
        expr: increase(capfs_replica_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: 'The replica of shard {{ $labels.shard }} on {{ $labels.instance }} had a storage error. Check its log and its disk.'

      - alert: CapfsChunksDamaged
        expr: increase(capfs_data_damaged_chunks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has found damaged chunks. Check its disk.'

      - alert: CapfsDiskSpaceLow
        expr: capfs_disk_available_bytes{job="capfs-server"} / capfs_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free.'

      - alert: CapfsRevokeStalled
        expr: max by (cluster, shard) (capfs_shard_oldest_revoke_age_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: 'A client of shard {{ $labels.shard }} has delayed others for over a minute. Run `capfs top`.'

      - alert: CapfsClientEvicted
        expr: |
          max by (cluster, shard) (capfs_shard_evictions_total)
          > max by (cluster, shard) (capfs_shard_evictions_total offset 10m)
        labels: {severity: info}
        annotations:
          summary: 'Shard {{ $labels.shard }} has evicted a session. The log of its leader names the client.'

      - alert: CapfsIncompleteFiles
        expr: |
          sum by (cluster) (
            capfs_shard_incomplete_files and on (cluster, instance, shard) capfs_replica_leading == 1
          ) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} files have lost buffered writes, and fail reads. Replace them or run `capfs recover`.'

      - alert: CapfsQuotaNearlyExhausted
        expr: |
          max by (cluster, path) (
            capfs_quota_used_bytes / (capfs_quota_max_bytes > 0) >= 0.9
            or capfs_quota_used_files / (capfs_quota_max_files > 0) >= 0.9
          )
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.path }} uses {{ $value | humanizePercentage }} of its quota. Remove files or run `capfs quota set`.'

      - alert: CapfsCertificateExpiring
        expr: capfs_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: 'The certificate of {{ $labels.instance }} expires within 7 days. Run `capfs certificate renew`.'
