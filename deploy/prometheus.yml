# A sample Prometheus configuration for one operator. List each node's admin_address, under its group's name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: hush
    static_configs:
      - targets: ["mix1.example.org:7402", "mix2.example.org:7402", "mix3.example.org:7402"]
        labels: {group: hop2}
