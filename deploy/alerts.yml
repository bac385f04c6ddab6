# Prometheus alert rules for one operator. They assume a scrape job named "hush" over each node's
# admin_address. A rule on another operator's metrics never fires. See docs/operations.md.
groups:
  - name: hush-every-operator
    rules:
      - alert: HushRoundsStalled
        expr: sum(increase(hush_node_rounds_total{outcome="committed"}[1m])) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No round commits. Check your nodes, then ask the other operators."}
      - alert: HushRoundsAborting
        expr: sum(rate(hush_node_rounds_total{outcome="aborted"}[5m])) / sum(rate(hush_node_rounds_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations: {summary: "More than 1% of rounds abort."}
      - alert: HushGroupWithoutLeader
        # The operator of hop5 and mailbox tells their control groups apart with the target label "group".
        expr: sum by (group, raft_group) (hush_replica_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Raft group {{ $labels.raft_group }} has no leader."}
      - alert: HushNodeSlow
        # A node that is slow only under load returns to level 0 within 30 s, and then becomes an outlier again.
        expr: avg_over_time((hush_outlier_level > bool 0)[5m:5s]) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is much slower than its peers, which do its work. Check its CPU, disk and link."}
      - alert: HushNodeDown
        expr: up{job="hush"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: HushNodeNotReady
        expr: hush_node_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is not ready. 'hush node status' gives the cause."}
      - alert: HushPeerUnreachable
        expr: hush_node_unreachable_peers > 0 or hush_node_unreachable_operators > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot reach a peer or an operator. 'hush node status' names it."}
      - alert: HushDiskFilling
        expr: hush_disk_free_bytes / hush_disk_size_bytes < 0.2 or predict_linear(hush_disk_free_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} is over 80% full, or will be full within 3 days."}
      - alert: HushDiskFull
        expr: hush_disk_free_bytes / hush_disk_size_bytes < 0.05
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is over 95% full."}
      - alert: HushSlowDisk
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(hush_replica_duration_seconds_bucket{operation="log_write"}[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Log writes on {{ $labels.instance }} take over 100 ms at p99."}
      - alert: HushSlowTasks
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(hush_task_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Tasks on {{ $labels.instance }} delay rounds. Add workers, or raise partition_count."}
      - alert: HushSlowReadTasks
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(hush_read_task_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Read tasks on {{ $labels.instance }} take over 1 s at p99. Add workers."}

  - name: hush-entry
    rules:
      - alert: HushEntryOverloaded
        expr: sum(rate(hush_entry_refusals_total{reason="overloaded"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The entry refuses submissions for lack of capacity."}
      - alert: HushSuspensionListStale
        expr: hush_entry_suspension_list_age_seconds > 10
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Moderation has not confirmed the suspension list of {{ $labels.instance }}, which enforces no later sanction."}
      - alert: HushSlowReceipts
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(hush_entry_receipt_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Receipts from {{ $labels.instance }} take over 250 ms at p99."}
      - alert: HushReadsFailing
        expr: sum(rate(hush_read_lane_submissions_total{outcome="failed"}[5m])) / sum(rate(hush_read_lane_submissions_total[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 5% of reads fail. Check your workers, then ask the other operators."}
      - alert: HushReadsCapped
        expr: sum(rate(hush_read_lane_capped_onions_total[5m])) / sum(rate(hush_read_lane_onions_total[5m])) > 0.25
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The read class is at its capacity, so catch-ups and downloads are slow."}
      - alert: HushSlowReads
        expr: histogram_quantile(0.5, sum by (instance, le) (rate(hush_read_lane_pass_seconds_bucket[5m]))) > 2
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The median read round of {{ $labels.instance }} takes over 2 s, which lowers the read capacity."}
      - alert: HushUploadsFailing
        expr: sum(rate(hush_upload_lane_submissions_total{outcome="failed"}[5m])) / sum(rate(hush_upload_lane_submissions_total[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 5% of uploads fail. Check your workers, then ask the other operators."}
      - alert: HushUploadsCapped
        expr: sum(rate(hush_upload_lane_capped_onions_total[5m])) / sum(rate(hush_upload_lane_onions_total[5m])) > 0.25
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The upload class is at its capacity, so uploads are slow."}
      - alert: HushDigestsStale
        expr: hush_entry_digest_lag_seconds > 60
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} gets no digests from the mailbox tier, so returning members cannot catch up."}
      - alert: HushDigestCacheMissing
        # A replica that has just started fetches each bucket's history once.
        expr: rate(hush_entry_digest_fetches_total{kind="history"}[15m]) > 1
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "The digest cache of {{ $labels.instance }} is too small for its members, which loads the mailbox tier."}

  - name: hush-mailbox
    rules:
      - alert: HushMailboxHalted
        expr: hush_mailbox_control_lost_round > 0 or hush_mailbox_shard_lost_round > 0
        labels: {severity: page}
        annotations: {summary: "A mailbox group lost committed rounds. Restore its disks, or set accepted_loss_round."}
      - alert: HushMailboxDiskFull
        expr: hush_mailbox_write_limit > 0
        labels: {severity: page}
        annotations: {summary: "A mailbox shard refuses new messages. Enlarge this node's disk, or drain the shard."}
      - alert: HushChunkStoreFull
        expr: hush_chunk_store_headroom_bytes < 0
        labels: {severity: page}
        annotations: {summary: "A mailbox shard refuses files. Enlarge the disk of this node's chunk store, or drain the shard."}
      - alert: HushChunkStoreFilling
        expr: predict_linear(hush_chunk_store_headroom_bytes[6h], 3 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The chunk store of {{ $labels.instance }} will refuse files within three days. Add disk space or a shard."}
      - alert: HushChunkStoreNotReady
        expr: hush_chunk_store_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The chunk store of {{ $labels.instance }} is down, is being rebuilt, or has no leader. See hush node status."}
      - alert: HushChunksUnavailable
        expr: rate(hush_chunk_store_lookups_total{outcome="unavailable"}[5m]) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Downloads stall, because some shard's chunk store does not answer in time."}
      - alert: HushChunksLost
        expr: delta(hush_chunk_store_losses[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A chunk store has announced a loss. Senders upload those files again."}
      - alert: HushSlowChunkCommits
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(hush_chunk_store_commit_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The chunk store of {{ $labels.instance }} takes over 1 s to sync a round at p99. Check its disks."}
      - alert: HushSlowDigests
        expr: histogram_quantile(0.9, sum by (instance, le) (rate(hush_mailbox_digest_build_seconds_bucket[10m]))) > 2
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} takes over 2 s to build digests at p90. Give it more cores."}
      - alert: HushOperatorClocksDisagree
        expr: rate(hush_mailbox_future_plans_total[5m]) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The entry opens rounds that are in the future by the mailbox tier's clocks."}

  - name: hush-moderation
    rules:
      - alert: HushIntakeLagging
        expr: min(hush_moderation_intake_lag_rounds) > 600
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Reports wait for a verdict."}
      - alert: HushEntryFault
        expr: increase(hush_moderation_reports_total{verdict="entry_fault"}[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "A report holds signed evidence against the entry's operator."}
      - alert: HushCasesOverdue
        expr: max(hush_moderation_overdue_cases) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} cases are past their due date."}
