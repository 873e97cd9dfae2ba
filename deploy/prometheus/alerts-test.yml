# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy fleet raises no alert
    interval: 1m
    input_series:
      - { series: 'up{job="walbroker-broker"}', values: 1+0x20 }
      - { series: 'up{job="walbroker-log-node", instance="1"}', values: 1+0x20 }
      - { series: 'up{job="walbroker-log-node", instance="2"}', values: 1+0x20 }
      - { series: 'up{job="walbroker-page-server"}', values: 1+0x20 }
      - { series: 'walbroker_broker_refusals_total', values: 0+0x20 }
      - { series: 'walbroker_broker_sessions', values: 3+0x20 }
      - { series: 'walbroker_log_node_alarms', values: 0+0x20 }
      - { series: 'walbroker_log_node_corruptions_total', values: 0+0x20 }
      - { series: 'walbroker_log_node_block_repairs_total', values: 0+0x20 }
      - { series: 'walbroker_log_node_replacement_blocked{cause="no_space"}', values: 0+0x20 }
      - { series: 'walbroker_log_node_disk_budget_bytes', values: 100+0x20 }
      - { series: 'walbroker_log_node_disk_used_bytes', values: 55+0x20 }
      - { series: 'walbroker_log_node_max_upload_wait_seconds', values: 15+0x20 }
      - { series: 'walbroker_log_node_streams', values: 10+0x20 }
      - { series: 'walbroker_log_node_unverified_replicas', values: 0+0x20 }
      - { series: 'walbroker_log_node_upload_failures_total', values: 0+1x20 }
      - { series: 'walbroker_log_node_uploads_total', values: 0+100x20 }
      - { series: 'walbroker_page_server_paused_timelines', values: 0+0x20 }
      - { series: 'walbroker_page_server_pending_checkpoint_seconds', values: 1+0x20 }
      - { series: 'walbroker_page_server_timelines', values: 10+0x20 }
      - { series: 'walbroker_page_server_unclaimed_shards', values: 0+0x20 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples: []
  - name: every alert fires on its fault
    interval: 1m
    input_series:
      - { series: 'up{job="walbroker-broker"}', values: 0+0x20 }
      - { series: 'up{job="walbroker-log-node", instance="1"}', values: 1+0x20 }
      - { series: 'up{job="walbroker-log-node", instance="2"}', values: 0+0x20 }
      - { series: 'up{job="walbroker-page-server"}', values: 0+0x20 }
      - { series: 'walbroker_broker_refusals_total', values: 0+1x20 }
      - { series: 'walbroker_broker_sessions', values: 0+0x20 }
      - { series: 'walbroker_log_node_alarms', values: 1+0x20 }
      - { series: 'walbroker_log_node_corruptions_total', values: 0+1x20 }
      - { series: 'walbroker_log_node_replacement_blocked{cause="no_space"}', values: 1+0x20 }
      - { series: 'walbroker_log_node_disk_budget_bytes', values: 100+0x20 }
      - { series: 'walbroker_log_node_disk_used_bytes', values: 65+0x20 }
      - { series: 'walbroker_log_node_max_upload_wait_seconds', values: 31+0x20 }
      - { series: 'walbroker_log_node_streams', values: 8+0x20 }
      - { series: 'walbroker_log_node_unverified_replicas', values: 1+0x20 }
      - { series: 'walbroker_log_node_upload_failures_total', values: 0+50x20 }
      - { series: 'walbroker_log_node_uploads_total', values: 0+100x20 }
      - { series: 'walbroker_page_server_paused_timelines', values: 1+0x20 }
      - { series: 'walbroker_page_server_pending_checkpoint_seconds', values: 61+0x20 }
      - { series: 'walbroker_page_server_timelines', values: 10+0x20 }
      - { series: 'walbroker_page_server_unclaimed_shards', values: 1+0x20 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples: [{ labels: "{}", value: 17 }]
