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
  - name: A class alerts when its rounds fail, and not for refusals or without traffic
    interval: 1m
    input_series:
      - {series: 'hush_read_lane_submissions_total{outcome="answered"}', values: "0+90x20"}
      - {series: 'hush_read_lane_submissions_total{outcome="failed"}', values: "0+10x20"}
      - {series: 'hush_upload_lane_submissions_total{outcome="over_budget"}', values: "0+10x20"}
      - {series: 'hush_upload_lane_submissions_total{outcome="failed"}', values: "0x20"}
      - {series: 'hush_read_lane_onions_total', values: "0x20"}
      - {series: 'hush_read_lane_capped_onions_total', values: "0x20"}
      - {series: 'hush_upload_lane_onions_total', values: "0+100x20"}
      - {series: 'hush_upload_lane_capped_onions_total', values: "0+50x20"}
    alert_rule_test:
      - alertname: HushReadsFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Over 5% of reads fail. Check your workers, then ask the other operators."}
      - alertname: HushUploadsFailing
        eval_time: 10m
      - alertname: HushReadsCapped
        eval_time: 20m
      - alertname: HushUploadsCapped
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The upload class is at its capacity, so uploads are slow."}
  - name: HushDigestsStale fires for a growing lag, and not for a replica that has just started
    interval: 1m
    input_series:
      - {series: 'hush_entry_digest_lag_seconds{instance="stale"}', values: "0+60x5"}
      - {series: 'hush_entry_digest_lag_seconds{instance="started"}', values: "0 0 0 0 86400 0"}
    alert_rule_test:
      - alertname: HushDigestsStale
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: stale, severity: page}
            exp_annotations: {summary: "stale gets no digests from the mailbox tier, so returning members cannot catch up."}
  - name: A chunk store alerts when it is full or has announced a new loss
    interval: 1m
    input_series:
      - {series: 'hush_chunk_store_headroom_bytes{instance="full"}', values: "10 -1"}
      - {series: 'hush_chunk_store_headroom_bytes{instance="free"}', values: "10 9"}
      - {series: 'hush_chunk_store_losses{instance="new"}', values: "0 1"}
      - {series: 'hush_chunk_store_losses{instance="old"}', values: "1 1"}
    alert_rule_test:
      - alertname: HushChunkStoreFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: full, severity: page}
            exp_annotations: {summary: "A mailbox shard refuses files. Enlarge the disk of this node's chunk store, or drain the shard."}
      - alertname: HushChunksLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: new, severity: ticket}
            exp_annotations: {summary: "A chunk store has announced a loss. Senders upload those files again."}
