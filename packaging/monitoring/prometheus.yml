# An example. The rules and the dashboard rely on the two job names and on the label `cluster`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - capfs.rules.yml

scrape_configs:
  - job_name: capfs-server
    static_configs:
      - labels: {cluster: farm}
        targets: ['m0:9470', 'm1:9470', 'm2:9470', 'd0:9471', 'd1:9471', 'd2:9471']

  # Workers come and go, so no alert depends on their `up`.
  - job_name: capfs-mount
    static_configs:
      - labels: {cluster: farm}
        targets: ['worker-0:9472', 'worker-1:9472']
