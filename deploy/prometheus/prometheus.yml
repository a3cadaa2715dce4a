# targets.json lists the telemetry.listen address of each node: [{"targets": ["10.0.1.1:7402", ...]}]
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]
scrape_configs:
  - job_name: keyforge
    file_sd_configs:
      - files: [targets.json]
