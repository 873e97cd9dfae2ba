# shellcheck shell=bash
# The Helm chart and the container file, as far as that is possible without a container engine.
default_steps+=(check_chart)

CHART_VALUES=(--kube-version 1.35.0 --set image=walbroker --set store=s3://bucket/prefix --set storeEndpoint=http://store:9000)

check_chart() {
  install_conda_package kubernetes-helm helm
  install_debian_packages curl jq yq
  helm lint --strict deploy/helm/walbroker "${CHART_VALUES[@]}"
  check_chart_arguments
  check_chart_arguments --set-json 'logNode.settings={"disk_budget": "1GiB", "listen": "[::]:7410", "metrics_listen": "[::]:7411"}'
  check_chart_values
  check_chart_keys
  check_chart_rollout
  grep -F "rust:$(grep -oP '^rust-version = "\K[^"]+' Cargo.toml)-" deploy/Containerfile
}

# query_chart FILTER [HELM_ARGUMENT...]: the filter gets the manifests by KIND/NAME.
query_chart() {
  helm template test deploy/helm/walbroker "${CHART_VALUES[@]}" "${@:2}" |
    yq --exit-status --raw-output --slurp "map({key: (.kind + \"/\" + .metadata.name), value: .}) | from_entries | $1"
}

check_chart_arguments() {
  local directory=$TEMPORARY_DIRECTORY/chart-settings role ordinal line arguments
  mkdir -p "$directory"
  for role in broker log-node:1 page-server:1001 gateway; do
    IFS=: read -r role ordinal <<<"$role"
    local file=$role${ordinal:+-$ordinal}.toml
    query_chart ".\"ConfigMap/test-$role\".data.\"$file\"" "$@" >"$directory/$file"
    line=$(query_chart "(.\"StatefulSet/test-$role\" // .\"Deployment/test-$role\").spec.template.spec.containers[0].args | join(\" \")" "$@" |
      sed "s/\$(POD_INDEX)/$ordinal/g; s/\$(ZONE)/zone-a/; s|/etc/walbroker/settings|$directory|")
    read -ra arguments <<<"$line"
    # A node reads its certificate only after it has accepted all settings.
    { "$BINARY_PATH" "${arguments[@]}" || true; } 2>&1 | grep -F 'cannot read the TLS file /etc/walbroker/tls/'
  done
}

check_chart_values() {
  query_chart '."ConfigMap/test-gateway".data."gateway.toml" == "threads = 2\n"' --set-json 'gateway.settings={"threads": 2}'
  query_chart '."Service/test-gateway".spec.ports | map(.port) == [7430, 5433]' --set gateway.settings.pg_listen=0.0.0.0:5433
  query_chart '."StatefulSet/test-broker".spec.template.spec.containers[0].args | all(startswith("--listen") | not)' \
    --set 'broker.settings.listen=[::]:7400'
  query_chart '(."ConfigMap/test-log-node".data."log-node-4.toml" | startswith("id = 104\n"))
    and any(."StatefulSet/test-log-node".spec.template.spec.volumes[].projected.sources[]?.secret;
      .name == "test-tls-log-node-104" and .items[0].path == "4/ca.pem")' --set logNode.count=4 --set logNode.ids.4=104
  { query_chart . --set logNode.ids.3=1 || true; } 2>&1 | grep -F 'the id of ordinal 3 must be a positive number that no other pod has'
}

# A node's container has only the directory that the sidecar fills, and renewals reach it.
check_chart_keys() {
  local source=$TEMPORARY_DIRECTORY/chart-secret target=$TEMPORARY_DIRECTORY/chart-tls content name pid
  query_chart '[."StatefulSet/test-log-node", ."StatefulSet/test-page-server" | .spec.template.spec.containers[].volumeMounts[]]
    | all(.name != "secrets" and (.name != "tls" or .readOnly))'
  mkdir -p "$source" "$target"
  touch "$target/revoked.txt"
  sh deploy/helm/walbroker/files/copy-tls.sh "$source" "$target" &
  pid=$!
  for content in first renewed; do
    for name in ca.pem cert.pem key.pem; do echo "$content $name" >"$source/$name"; done
    # shellcheck disable=SC2016 # The inner shell expands its arguments.
    timeout 120 sh -c 'until diff --recursive "$1" "$2" >/dev/null 2>&1; do sleep 0.2; done' - "$source" "$target"
  done
  kill "$pid"
  wait "$pid"
}

# expect_eviction EXPECTED_POD AVAILABLE_COUNT POD:READY...: a mock of curl lists these pods of three as outdated.
expect_eviction() {
  local directory=$TEMPORARY_DIRECTORY/chart-api
  mkdir -p "$directory"
  echo test | tee "$directory/namespace" >"$directory/token"
  : >"$directory/evictions"
  jq --null-input --argjson count "$2" '{metadata: {generation: 2}, spec: {replicas: 3, selector: {matchLabels: {app: "test"}}},
    status: {observedGeneration: 2, updateRevision: "new", availableReplicas: $count}}' >"$directory/set"
  jq --null-input '{items: [$ARGS.positional[] | split(":")
    | {metadata: {name: .[0], uid: "1"}, status: {conditions: [{type: "Ready", status: .[1]}]}}]}' --args "${@:3}" >"$directory/pods"
  cat >"$directory/curl" <<'SCRIPT'
#!/bin/bash
read -r _
case $* in
*/statefulsets/set) cat "$ACCOUNT_DIRECTORY/set" ;;
*'labelSelector=app=test,controller-revision-hash!=new '*/pods) cat "$ACCOUNT_DIRECTORY/pods" ;;
*/eviction) basename "$(dirname "${!#}")" >>"$ACCOUNT_DIRECTORY/evictions" ;;
*) echo "unexpected request: $*" >>"$ACCOUNT_DIRECTORY/evictions" ;;
esac
SCRIPT
  chmod +x "$directory/curl"
  PATH=$directory:$PATH ACCOUNT_DIRECTORY=$directory KUBERNETES_SERVICE_HOST=127.0.0.1 KUBERNETES_SERVICE_PORT=1 \
    sh deploy/helm/walbroker/files/evict-outdated-pods.sh set
  [[ $(<"$directory/evictions") == "$1" ]]
}

check_chart_rollout() {
  query_chart '[.[] | select(.kind == "StatefulSet").spec.updateStrategy.type] == ["OnDelete", "OnDelete", "OnDelete"]'
  expect_eviction '' 3
  expect_eviction pod-1 3 pod-1:True pod-2:True pod-3:True
  expect_eviction '' 2 pod-2:True pod-3:True
  expect_eviction pod-2 2 pod-1:True pod-2:False pod-3:True
}
