# shellcheck shell=bash
# The Prometheus and Grafana files of deploy/.
default_steps+=(check_deployment)

check_deployment() {
  local promtool=$TOOLS_DIRECTORY/prometheus/usr/bin/promtool
  if [[ ! -x $promtool ]]; then
    # Installing the package would also start its server.
    run_installer apt-get update -qq
    (cd "$TEMPORARY_DIRECTORY" && run_installer apt-get download -qq prometheus)
    mkdir -p "$TOOLS_DIRECTORY"
    dpkg-deb --extract "$TEMPORARY_DIRECTORY"/prometheus_*.deb "$TOOLS_DIRECTORY/prometheus"
  fi
  "$promtool" check config deploy/prometheus/prometheus.yml
  "$promtool" test rules deploy/prometheus/alerts-test.yml
  # As recording rules, the dashboard's queries go through the PromQL parser.
  install_debian_packages jq
  jq '{groups: [{name: "dashboard", rules: [.panels[].targets[].expr | gsub("[$]__rate_interval"; "1m")]
    | to_entries | map({record: "query_\(.key)", expr: .value})}]}' \
    deploy/grafana/walbroker.json >"$TEMPORARY_DIRECTORY/dashboard.yml"
  "$promtool" check rules "$TEMPORARY_DIRECTORY/dashboard.yml"
}
