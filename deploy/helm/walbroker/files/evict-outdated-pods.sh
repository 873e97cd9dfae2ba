#!/bin/sh
# Usage: evict-outdated-pods.sh STATEFUL_SET...
# Evicts at most one outdated pod of each set. The API server refuses an eviction that the set's disruption
# budget does not permit, so no pod stops beside an unready one.
set -eu
account_directory=${ACCOUNT_DIRECTORY:-/var/run/secrets/kubernetes.io/serviceaccount}
namespace=$(cat "$account_directory/namespace")
case $KUBERNETES_SERVICE_HOST in
*:*) server="https://[$KUBERNETES_SERVICE_HOST]:$KUBERNETES_SERVICE_PORT" ;;
*) server="https://$KUBERNETES_SERVICE_HOST:$KUBERNETES_SERVICE_PORT" ;;
esac

# Usage: call_api API_GROUP PATH [CURL_ARGUMENT...]
call_api() {
  url=$server/$1/namespaces/$namespace/$2
  shift 2
  echo "Authorization: Bearer $(cat "$account_directory/token")" |
    curl --silent --show-error --fail --max-time 30 --cacert "$account_directory/ca.crt" --header @- "$@" "$url"
}

evict_outdated_pod() {
  stateful_set=$(call_api apis/apps/v1 "statefulsets/$1") || return
  selector=$(printf %s "$stateful_set" | jq --raw-output '
    select(.status.observedGeneration == .metadata.generation)
    | [(.spec.selector.matchLabels | to_entries[] | "\(.key)=\(.value)"), "controller-revision-hash!=\(.status.updateRevision)"]
    | join(",")')
  [ -n "$selector" ] || return 0
  # Unlike the budget, this count includes minReadySeconds.
  is_available=$(printf %s "$stateful_set" | jq '.status.availableReplicas >= .spec.replicas')
  pods=$(call_api api/v1 pods --get --data-urlencode "labelSelector=$selector") || return
  # An unready pod goes first, because the new revision may be its remedy.
  eviction=$(printf %s "$pods" | jq --compact-output --argjson is_available "$is_available" '
    def is_ready: any(.status.conditions[]?; .type == "Ready" and .status == "True");
    .items | map(select(.metadata.deletionTimestamp == null and ($is_available or (is_ready | not))))
    | (min_by(is_ready) // empty).metadata
    | {apiVersion: "policy/v1", kind: "Eviction", metadata: {name}, deleteOptions: {preconditions: {uid}}}')
  [ -n "$eviction" ] || return 0
  pod=$(printf %s "$eviction" | jq --raw-output .metadata.name)
  echo "evicting $pod"
  call_api api/v1 "pods/$pod/eviction" --header 'Content-Type: application/json' --data "$eviction" --output /dev/null
}

for name; do
  evict_outdated_pod "$name" || echo "the rollout of $name waits" >&2
done
