# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: HushNodeSlow fires for a recurring outlier, and not for a single episode
    interval: 30s
    input_series:
      - {series: 'hush_outlier_level{instance="recurring"}', values: "1 1 0 1 1 0 1 1 0 1 1 0 1 1 0"}
      - {series: 'hush_outlier_level{instance="single"}', values: "0 0 2 1 0x10"}
    alert_rule_test:
      - alertname: HushNodeSlow
        eval_time: 6m30s
        exp_alerts:
          - exp_labels: {instance: recurring, severity: ticket}
            exp_annotations: {summary: "recurring is much slower than its peers, which do its work. Check its CPU, disk and link."}
