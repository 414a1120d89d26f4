# For `promtool test rules`. Each alert is absent at one evaluation, and fires at the next.
rule_files:
  - ../../packaging/monitoring/capfs.rules.yml
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'capfs_replica_leading{cluster="c", instance="a", shard="0"}', values: 1x9 0x30}
      - {series: 'capfs_replica_leading{cluster="c", instance="b", shard="0"}', values: 0x40}
    alert_rule_test:
      - {alertname: CapfsShardWithoutLeader, eval_time: 10m}
      - alertname: CapfsShardWithoutLeader
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, shard: '0', severity: critical}
            exp_annotations:
              summary: 'Shard 0 has no leader, so its files are unavailable. Run `capfs status`.'

  - interval: 1m
    input_series:
      - {series: 'capfs_cluster_data_writable{cluster="c", instance="a"}', values: NaN+0x40}
      - {series: 'capfs_cluster_data_writable{cluster="c", instance="b"}', values: 1x9 0x30}
    alert_rule_test:
      - {alertname: CapfsDataNotWritable, eval_time: 10m}
      - alertname: CapfsDataNotWritable
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: 'The data servers accept no write, because too many are down or full. Run `capfs status`.'

  - interval: 1m
    input_series:
      - {series: 'capfs_cluster_lost_chunks{cluster="c", instance="a"}', values: NaN+0x40}
      - {series: 'capfs_cluster_lost_chunks{cluster="c", instance="b"}', values: 0x9 4x30}
    alert_rule_test:
      - {alertname: CapfsChunksLost, eval_time: 10m}
      - alertname: CapfsChunksLost
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: '4 chunks have no intact copy. Start the data servers that are down, and run `capfs fsck`.'

  - interval: 1m
    input_series:
      - {series: 'capfs_cluster_tolerated_disk_losses{cluster="c", instance="a"}', values: 0x40}
      - {series: 'capfs_cluster_degraded_copysets{cluster="c", instance="a"}', values: 0x9 2x30}
    alert_rule_test:
      - {alertname: CapfsLastCopy, eval_time: 14m}
      - alertname: CapfsLastCopy
        eval_time: 15m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: 'The loss of one more data disk would lose data. Start or replace the data servers that are down.'

  - interval: 1m
    input_series:
      - {series: 'up{cluster="c", instance="a", job="capfs-server"}', values: 1x9 0x30}
      - {series: 'up{cluster="c", instance="b", job="capfs-mount"}', values: 0x40}
    alert_rule_test:
      - {alertname: CapfsServerDown, eval_time: 11m}
      - alertname: CapfsServerDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: c, instance: a, job: capfs-server, severity: warning}
            exp_annotations:
              summary: 'a does not answer scrapes.'

  - interval: 1m
    input_series:
      - {series: 'capfs_cluster_degraded_copysets{cluster="c", instance="a"}', values: 0x9 2x30}
    alert_rule_test:
      - {alertname: CapfsCopysetsDegraded, eval_time: 24m}
      - alertname: CapfsCopysetsDegraded
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: '2 copysets lack a complete member. Run `capfs status`.'

  - interval: 1m
    input_series:
      - {series: 'capfs_replica_term{cluster="c", instance="a", shard="0"}', values: 1x9 2+1x30}
    alert_rule_test:
      - {alertname: CapfsLeaderUnstable, eval_time: 17m}
      - alertname: CapfsLeaderUnstable
        eval_time: 18m
        exp_alerts:
          - exp_labels: {cluster: c, shard: '0', severity: warning}
            exp_annotations:
              summary: 'Shard 0 keeps holding elections. Check the disks and the network of its servers.'

  - interval: 1m
    input_series:
      - {series: 'capfs_replica_failures_total{cluster="c", instance="a", shard="0"}', values: 3x9 4x30}
    alert_rule_test:
      - {alertname: CapfsReplicaStorageErrors, eval_time: 9m}
      - alertname: CapfsReplicaStorageErrors
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, instance: a, shard: '0', severity: warning}
            exp_annotations:
              summary: 'The replica of shard 0 on a had a storage error. Check its log and its disk.'

  - interval: 1m
    input_series:
      - {series: 'capfs_data_damaged_chunks_total{cluster="c", instance="a"}', values: 3x9 4x30}
    alert_rule_test:
      - {alertname: CapfsChunksDamaged, eval_time: 9m}
      - alertname: CapfsChunksDamaged
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, instance: a, severity: warning}
            exp_annotations:
              summary: 'a has found damaged chunks. Check its disk.'

  - interval: 1m
    input_series:
      - {series: 'capfs_disk_available_bytes{cluster="c", instance="a", job="capfs-server"}', values: 11x9 5x30}
      - {series: 'capfs_disk_size_bytes{cluster="c", instance="a", job="capfs-server"}', values: 100x40}
      - {series: 'capfs_disk_available_bytes{cluster="c", instance="b", job="capfs-mount"}', values: 1x40}
      - {series: 'capfs_disk_size_bytes{cluster="c", instance="b", job="capfs-mount"}', values: 100x40}
    alert_rule_test:
      - {alertname: CapfsDiskSpaceLow, eval_time: 14m}
      - alertname: CapfsDiskSpaceLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {cluster: c, instance: a, job: capfs-server, severity: warning}
            exp_annotations:
              summary: 'The disk of a has 5% free.'

  - interval: 1m
    input_series:
      - {series: 'capfs_shard_oldest_revoke_age_seconds{cluster="c", instance="a", shard="0"}', values: 0x9 30+60x30}
    alert_rule_test:
      - {alertname: CapfsRevokeStalled, eval_time: 10m}
      - alertname: CapfsRevokeStalled
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, shard: '0', severity: warning}
            exp_annotations:
              summary: 'A client of shard 0 has delayed others for over a minute. Run `capfs top`.'

  - interval: 1m
    input_series:
      - {series: 'capfs_shard_evictions_total{cluster="c", instance="a", shard="0"}', values: 5x19 6x20}
      - {series: 'capfs_shard_evictions_total{cluster="c", instance="restarted", shard="0"}', values: 5x14 0 5x3 6x20}
    alert_rule_test:
      - {alertname: CapfsClientEvicted, eval_time: 19m}
      - alertname: CapfsClientEvicted
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: c, shard: '0', severity: info}
            exp_annotations:
              summary: 'Shard 0 has evicted a session. The log of its leader names the client.'

  - interval: 1m
    input_series:
      - {series: 'capfs_shard_incomplete_files{cluster="c", instance="a", shard="0"}', values: 0x9 3x30}
      - {series: 'capfs_replica_leading{cluster="c", instance="a", shard="0"}', values: 1x40}
      - {series: 'capfs_shard_incomplete_files{cluster="c", instance="stale", shard="0"}', values: 7x40}
      - {series: 'capfs_replica_leading{cluster="c", instance="stale", shard="0"}', values: 0x40}
    alert_rule_test:
      - {alertname: CapfsIncompleteFiles, eval_time: 24m}
      - alertname: CapfsIncompleteFiles
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: '3 files have lost buffered writes, and fail reads. Replace them or run `capfs recover`.'

  - interval: 1m
    input_series:
      - {series: 'capfs_certificate_expiry_timestamp_seconds{cluster="c", instance="a"}', values: 605400x40}
    alert_rule_test:
      - {alertname: CapfsCertificateExpiring, eval_time: 10m}
      - alertname: CapfsCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, instance: a, severity: warning}
            exp_annotations:
              summary: 'The certificate of a expires within 7 days. Run `capfs certificate renew`.'

  - interval: 1m
    input_series:
      - {series: 'capfs_quota_used_bytes{cluster="c", instance="a", path="/bytes"}', values: 80x9 95x30}
      - {series: 'capfs_quota_max_bytes{cluster="c", instance="a", path="/bytes"}', values: 100x40}
      - {series: 'capfs_quota_used_bytes{cluster="c", instance="a", path="/files"}', values: 500x40}
      - {series: 'capfs_quota_max_bytes{cluster="c", instance="a", path="/files"}', values: 0x40}
      - {series: 'capfs_quota_used_files{cluster="c", instance="a", path="/files"}', values: 1x9 10x30}
      - {series: 'capfs_quota_max_files{cluster="c", instance="a", path="/files"}', values: 10x40}
    alert_rule_test:
      - {alertname: CapfsQuotaNearlyExhausted, eval_time: 10m}
      - alertname: CapfsQuotaNearlyExhausted
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, path: /bytes, severity: warning}
            exp_annotations:
              summary: '/bytes uses 95% of its quota. Remove files or run `capfs quota set`.'
          - exp_labels: {cluster: c, path: /files, severity: warning}
            exp_annotations:
              summary: '/files uses 100% of its quota. Remove files or run `capfs quota set`.'
