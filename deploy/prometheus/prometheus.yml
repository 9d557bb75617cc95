# `canopy cluster init` and `canopy cluster up` write prometheus-targets.json; copy it here.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: canopy
    file_sd_configs:
      - files: [prometheus-targets.json]
