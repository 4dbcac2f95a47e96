# Use one job for each cluster, with "lockstep" in its name: the rules and the dashboard group by it.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yaml
scrape_configs:
  - job_name: lockstep
    authorization:
      # lockstep token create prometheus --read '*'
      credentials_file: lockstep-token
    static_configs:
      - targets: [node-0.example.com:7400, node-1.example.com:7400]
