# shellcheck shell=bash
# The Helm chart and the container file, as far as that is possible without a container engine.
default_steps+=(check_chart)

check_chart() {
  local values=(--kube-version 1.35.0 --set image=walbroker --set store=s3://bucket/prefix --set storeEndpoint=http://store:9000)
  local manifests=$TEMPORARY_DIRECTORY/manifests.yaml line arguments
  install_conda_package kubernetes-helm helm
  install_debian_packages yq
  helm lint --strict deploy/helm/walbroker "${values[@]}"
  helm template test deploy/helm/walbroker "${values[@]}" >"$manifests"
  # shellcheck disable=SC2016 # Kubernetes expands these references.
  yq --raw-output '.spec.template.spec.containers[]?.args | join(" ")' "$manifests" |
    sed 's/$(NODE_ID)/1/g; s/$(ZONE)/zone-a/; s/ --config=[^ ]*//' >"$TEMPORARY_DIRECTORY/commands"
  [[ $(wc -l <"$TEMPORARY_DIRECTORY/commands") == 4 ]]
  # A node reads its certificate only after it has accepted all settings.
  while read -r line; do
    read -ra arguments <<<"$line"
    { "$BINARY_PATH" "${arguments[@]}" || true; } 2>&1 | tee /dev/stderr | grep -F 'cannot read the TLS file /etc/walbroker/tls/'
  done <"$TEMPORARY_DIRECTORY/commands"
  helm template test deploy/helm/walbroker "${values[@]}" --set-json 'gateway.settings={"threads": 2}' | grep -x ' *threads = 2'
  grep -F "rust:$(grep -oP '^rust-version = "\K[^"]+' Cargo.toml)-" deploy/Containerfile
}
