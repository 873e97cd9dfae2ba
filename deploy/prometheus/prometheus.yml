# alerts.yml assumes these job names, and one cluster per Prometheus server.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: walbroker-broker
    static_configs:
      - targets: ["broker-1.example.com:7401", "broker-2.example.com:7401"]
  - job_name: walbroker-log-node
    static_configs:
      - targets: ["log-1.example.com:7411", "log-2.example.com:7411", "log-3.example.com:7411"]
  - job_name: walbroker-page-server
    static_configs:
      - targets: ["page-1.example.com:7421"]
  - job_name: walbroker-gateway
    static_configs:
      - targets: ["gateway-1.example.com:7431", "gateway-2.example.com:7431"]
