# shellcheck shell=bash
# The Python example and grpcurl, against a broker.
default_steps+=(test_broker_clients)

test_broker_clients() {
  install_debian_packages python3-venv
  install_conda_package grpcurl grpcurl
  python3 -m venv "$TOOLS_DIRECTORY/python"
  "$TOOLS_DIRECTORY/python/bin/pip" install --quiet -r examples/python/requirements-dev.txt
  PATH=$TOOLS_DIRECTORY/python/bin:$PATH .ci/test-broker-clients.sh "$BINARY_PATH"
}
