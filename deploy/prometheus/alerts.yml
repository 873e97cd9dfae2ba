groups:
  # The diagnosis that `walbroker status` prints. Nodes and brokers both export a node's findings.
  - name: walbroker-diagnosis
    rules:
      # A broker that hears fewer nodes than another one mistakes them for dead.
      - record: walbroker:broker_cut_off
        expr: walbroker_fleet_disconnected_nodes > on (clusters) group_left min by (clusters) (walbroker_fleet_disconnected_nodes)
      - alert: WalbrokerBrokerCutOff
        expr: walbroker_fleet_disconnected_nodes and walbroker:broker_cut_off
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Some nodes reach another broker, but not this one. Check the route and their broker setting.
      - alert: WalbrokerCritical
        expr: max by (node, state, cause, summary, remedy) (walbroker_problem{state="critical"} unless on (instance) walbroker:broker_cut_off)
        for: 10s
        labels: { severity: critical }
        annotations: &diagnosis
          summary: "{{ if $labels.node }}node {{ $labels.node }}: {{ end }}{{ $labels.summary }}"
          remedy: "{{ $labels.remedy }}"
      - alert: WalbrokerDegraded
        expr: max by (node, state, cause, summary, remedy) (walbroker_problem{state="degraded", cause!~"unverified|excluded"} unless on (instance) walbroker:broker_cut_off)
        for: 2m
        labels: { severity: warning }
        annotations: *diagnosis
      # Both are routine after a reboot.
      - alert: WalbrokerRecoverySlow
        expr: max by (node, state, cause, summary, remedy) (walbroker_problem{cause=~"unverified|excluded"} unless on (instance) walbroker:broker_cut_off)
        for: 10m
        labels: { severity: warning }
        annotations: *diagnosis
      - alert: WalbrokerUnknown
        expr: max by (node, state, cause, summary, remedy) (walbroker_problem{state="unknown"})
        for: 1m
        labels: { severity: warning }
        annotations: *diagnosis

  - name: walbroker-retention
    rules:
      - alert: WalbrokerLogNodeDown
        expr: up{job="walbroker-log-node"} == 0
        for: 2m
        labels: { severity: warning, promise: retention }
        annotations:
          summary: The node's timelines have only two replicas. Restart or replace it.
      - alert: WalbrokerDiskCorrupt
        expr: increase(walbroker_log_node_corruptions_total[1h]) > 0 or increase(walbroker_log_node_block_repairs_total[1h]) > 0 or time() - (walbroker_log_node_last_corruption_timestamp_seconds > 0) < 3600
        labels: { severity: warning, promise: retention }
        annotations:
          summary: The node found corrupt data and repairs it from its peers. Check the disk.

  - name: walbroker-upload
    rules:
      - alert: WalbrokerUploadsFailing
        expr: rate(walbroker_log_node_upload_failures_total[1m]) > 0.1 * rate(walbroker_log_node_uploads_total[1m])
        for: 5m
        labels: { severity: warning, promise: upload }
        annotations:
          summary: Segment uploads keep failing. Check the node's access to the object store.

  - name: walbroker-streaming
    rules:
      - alert: WalbrokerStreamsMissing
        expr: walbroker_page_server_unsourced_timelines > 0
        for: 1m
        labels: { severity: critical, promise: streaming }
        annotations:
          summary: No log node streams some of this page server's timelines. Run `walbroker timeline top --by delivery-lag`.
      - alert: WalbrokerPageServerDown
        expr: up{job="walbroker-page-server"} == 0
        for: 2m
        labels: { severity: warning, promise: streaming }
        annotations:
          summary: The other page servers carry this one's shards. Restart or remove it.

  - name: walbroker-gateways
    rules:
      - alert: WalbrokerGatewayDown
        expr: up{job="walbroker-gateway"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A gateway is down, and its clients can write only if they know another. Restart it; it needs no state.
      - alert: WalbrokerDatabaseStuck
        expr: max without (instance, job) (walbroker_fleet_absent_ingest) > 0
        labels: { severity: critical }
        annotations:
          summary: "Nothing ingests the WAL of {{ with $labels.database }}database {{ . }}, {{ end }}timeline {{ $labels.timeline }}, so its commits wait. `walbroker timeline status` shows the cause."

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
      - alert: WalbrokerQuotaExceeded
        expr: increase(walbroker_broker_refusals_total[1h]) > 0
        labels: { severity: critical, promise: soft-state }
        annotations:
          summary: The broker refused a session or a timeline, which is then not trimmed. Raise the quota.
