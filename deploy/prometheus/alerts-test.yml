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
      - { series: 'walbroker_log_node_corruptions_total', values: 0+0x20 }
      - { series: 'walbroker_log_node_last_corruption_timestamp_seconds', values: 0+0x20 }
      - { series: 'walbroker_log_node_block_repairs_total', values: 0+0x20 }
      - { series: 'walbroker_log_node_upload_failures_total', values: 0+1x20 }
      - { series: 'walbroker_log_node_uploads_total', values: 0+100x20 }
      - { series: 'walbroker_page_server_unsourced_timelines', values: 0+0x20 }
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
      - { series: 'walbroker_log_node_corruptions_total', values: 0+1x20 }
      - { series: 'walbroker_log_node_upload_failures_total', values: 0+50x20 }
      - { series: 'walbroker_log_node_uploads_total', values: 0+100x20 }
      - { series: 'walbroker_page_server_unsourced_timelines', values: 1+0x20 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples: [{ labels: "{}", value: 8 }]
  - name: corruption before the first scrape raises an alert for an hour
    interval: 1m
    input_series:
      - { series: 'walbroker_log_node_corruptions_total', values: 1x70 }
      - { series: 'walbroker_log_node_last_corruption_timestamp_seconds', values: 1x70 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="WalbrokerDiskCorrupt", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]
    alert_rule_test:
      - { eval_time: 65m, alertname: WalbrokerDiskCorrupt, exp_alerts: [] }
  - name: two brokers raise one alert for a database without ingestion, at once
    interval: 1m
    input_series:
      - { series: 'walbroker_fleet_absent_ingest{instance="a", timeline="T"}', values: 1x2 }
      - { series: 'walbroker_fleet_absent_ingest{instance="a"}', values: 0x2 }
      - { series: 'walbroker_fleet_absent_ingest{instance="b", timeline="T"}', values: 1x2 }
    promql_expr_test:
      - expr: count by (timeline) (ALERTS{alertname="WalbrokerDatabaseStuck", alertstate="firing"})
        eval_time: 0m
        exp_samples: [{ labels: '{timeline="T"}', value: 1 }]
  - name: each finding raises one alert, with its cause and remedy
    interval: 1m
    input_series:
      - series: 'walbroker_problem{job="walbroker-broker", state="critical", cause="no_quorum", summary="S", remedy="R"}'
        values: 1x20
      - series: 'walbroker_problem{job="walbroker-broker", node="1", state="degraded", cause="disk_pressure", summary="S", remedy="R"}'
        values: 1x20
      - series: 'walbroker_problem{job="walbroker-log-node", node="1", state="degraded", cause="disk_pressure", summary="S", remedy="R"}'
        values: 1x20
      - series: 'walbroker_problem{job="walbroker-broker", node="2", state="degraded", cause="unverified", summary="S", remedy="R"}'
        values: 1x20
      - series: 'walbroker_problem{job="walbroker-broker", node="3", state="unknown", cause="not_reporting", summary="S", remedy="R"}'
        values: 1x20
    alert_rule_test:
      - eval_time: 1m
        alertname: WalbrokerCritical
        exp_alerts:
          - exp_labels: { state: critical, cause: no_quorum, summary: S, remedy: R, severity: critical }
            exp_annotations: { summary: "S", remedy: R }
      - eval_time: 3m
        alertname: WalbrokerDegraded
        exp_alerts:
          - exp_labels: { node: "1", state: degraded, cause: disk_pressure, summary: S, remedy: R, severity: warning }
            exp_annotations: { summary: "node 1: S", remedy: R }
      - { eval_time: 9m, alertname: WalbrokerRecoverySlow, exp_alerts: [] }
      - eval_time: 11m
        alertname: WalbrokerRecoverySlow
        exp_alerts:
          - exp_labels: { node: "2", state: degraded, cause: unverified, summary: S, remedy: R, severity: warning }
            exp_annotations: { summary: "node 2: S", remedy: R }
      - eval_time: 2m
        alertname: WalbrokerUnknown
        exp_alerts:
          - exp_labels: { node: "3", state: unknown, cause: not_reporting, summary: S, remedy: R, severity: warning }
            exp_annotations: { summary: "node 3: S", remedy: R }
  - name: of one cluster's brokers, only the one that hears the most nodes raises its findings
    interval: 1m
    input_series:
      - { series: 'walbroker_fleet_disconnected_nodes{instance="1", clusters="a"}', values: 0x20 }
      - { series: 'walbroker_fleet_disconnected_nodes{instance="2", clusters="a"}', values: 3x20 }
      - { series: 'walbroker_fleet_disconnected_nodes{instance="3", clusters="b"}', values: 3x20 }
      - { series: 'walbroker_problem{instance="2", state="critical", cause="no_quorum", summary="S", remedy="R"}', values: 1x20 }
      - { series: 'walbroker_problem{instance="3", state="critical", cause="no_page_server", summary="S", remedy="R"}', values: 1x20 }
    alert_rule_test:
      - eval_time: 1m
        alertname: WalbrokerCritical
        exp_alerts:
          - exp_labels: { state: critical, cause: no_page_server, summary: S, remedy: R, severity: critical }
            exp_annotations: { summary: "S", remedy: R }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="WalbrokerBrokerCutOff", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{instance="2"}', value: 1 }]
