groups:
  - name: walbroker-retention
    rules:
      - alert: WalbrokerTimelineAlarm
        expr: walbroker_log_node_alarms > 0
        labels: { severity: critical, promise: retention }
        annotations:
          summary: A timeline has a mismatched segment or has lost committed bytes. The node's log names it.
      - alert: WalbrokerLogNodeDown
        expr: up{job="walbroker-log-node"} == 0
        for: 2m
        labels: { severity: warning, promise: retention }
        annotations:
          summary: The node's timelines have only two replicas. Restart or replace it.
      - alert: WalbrokerReplicasUnverified
        expr: walbroker_log_node_unverified_replicas > 0
        for: 10m
        labels: { severity: warning, promise: retention }
        annotations:
          summary: Replicas have not reconciled, so they do not vote. Check that both peers of each are up.
      - alert: WalbrokerReplacementBlocked
        expr: max by (cause) (walbroker_log_node_replacement_blocked) > 0
        for: 2m
        labels: { severity: critical, promise: retention }
        annotations:
          summary: The fleet cannot replace the replicas of a dead node. Run `walbroker status`.
      - alert: WalbrokerDiskCorrupt
        expr: increase(walbroker_log_node_corruptions_total[1h]) > 0 or increase(walbroker_log_node_block_repairs_total[1h]) > 0
        labels: { severity: warning, promise: retention }
        annotations:
          summary: The node found corrupt data and repairs it from its peers. Check the disk.
      - alert: WalbrokerDiskPressure
        # A busy writer is refused from about 65% of the budget, and every writer from 81%.
        expr: walbroker_log_node_disk_used_bytes / walbroker_log_node_disk_budget_bytes > 0.6
        for: 2m
        labels: { severity: critical, promise: retention }
        annotations:
          summary: The node is close to refusing writers. Run `walbroker timeline top`.
      - alert: WalbrokerCheckpointStalled
        expr: walbroker_page_server_pending_checkpoint_seconds > 60
        labels: { severity: warning, promise: retention }
        annotations:
          summary: A checkpoint does not commit, so log nodes cannot trim. Check the object store.

  - name: walbroker-upload
    rules:
      - alert: WalbrokerUploadLate
        expr: walbroker_log_node_max_upload_wait_seconds > 30
        labels: { severity: critical, promise: upload }
        annotations:
          summary: A segment has waited over 30 s. Run `walbroker timeline top --by upload-lag`.
      - alert: WalbrokerUploadsFailing
        expr: rate(walbroker_log_node_upload_failures_total[1m]) > 0.1 * rate(walbroker_log_node_uploads_total[1m])
        for: 5m
        labels: { severity: warning, promise: upload }
        annotations:
          summary: Segment uploads keep failing. Check the node's access to the object store.

  - name: walbroker-streaming
    rules:
      - alert: WalbrokerStreamsMissing
        expr: sum(walbroker_page_server_timelines - walbroker_page_server_paused_timelines) > (sum(walbroker_log_node_streams) or vector(0))
        for: 1m
        labels: { severity: critical, promise: streaming }
        annotations:
          summary: Page servers have more timelines than the log nodes stream. Run `walbroker timeline top --by delivery-lag`.
      - alert: WalbrokerStreamsPaused
        expr: walbroker_page_server_paused_timelines > 0
        for: 10s
        labels: { severity: critical, promise: streaming }
        annotations:
          summary: The page server is at its memory_limit, so reads of its busiest timelines wait.
      - alert: WalbrokerShardsUnclaimed
        expr: walbroker_page_server_unclaimed_shards > 0
        for: 10s
        labels: { severity: critical, promise: streaming }
        annotations:
          summary: The page server cannot claim shards that it owns. Check the object store.
      - alert: WalbrokerPageServerDown
        expr: up{job="walbroker-page-server"} == 0
        for: 2m
        labels: { severity: warning, promise: streaming }
        annotations:
          summary: The other page servers carry this one's shards. Restart or remove it.

  - name: walbroker-soft-state
    rules:
      - alert: WalbrokerNoBroker
        expr: absent(up{job="walbroker-broker"} == 1)
        for: 1m
        labels: { severity: critical, promise: soft-state }
        annotations:
          summary: No broker is up. Commits and streams continue, but trimming is paused and disks fill.
      - alert: WalbrokerBrokerDown
        expr: up{job="walbroker-broker"} == 0
        for: 5m
        labels: { severity: warning, promise: soft-state }
        annotations:
          summary: A broker is down. Restart it; it needs no state.
      - alert: WalbrokerViewIncomplete
        expr: walbroker_broker_sessions < scalar(sum(up{job=~"walbroker-(log-node|page-server)"}))
        for: 1m
        labels: { severity: warning, promise: soft-state }
        annotations:
          summary: A running node has no session with this broker. Run `walbroker status`.
      - alert: WalbrokerQuotaExceeded
        expr: increase(walbroker_broker_refusals_total[1h]) > 0
        labels: { severity: critical, promise: soft-state }
        annotations:
          summary: The broker refused a session or a timeline, which is then not trimmed. Raise the quota.
