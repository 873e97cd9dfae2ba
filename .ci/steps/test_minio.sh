# shellcheck shell=bash
# The store tests and the main end-to-end tests, on a real S3 server.
default_steps+=(test_minio)

test_minio() {
  install_debian_packages curl
  install_conda_package minio-server minio
  local log_path=$TEMPORARY_DIRECTORY/minio.log
  local -x AWS_ACCESS_KEY_ID=walbroker AWS_SECRET_ACCESS_KEY=secret-$SRANDOM-$SRANDOM
  local -x WALBROKER_TEST_S3_ENDPOINT=http://127.0.0.1:${MINIO_PORT:-9390}
  mkdir -p "$TEMPORARY_DIRECTORY/minio/walbroker-test"
  MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_BROWSER=off MINIO_UPDATE=off \
    minio server --address "${WALBROKER_TEST_S3_ENDPOINT#http://}" "$TEMPORARY_DIRECTORY/minio" >"$log_path" 2>&1 &
  if ! curl --silent --fail --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors \
    "$WALBROKER_TEST_S3_ENDPOINT/minio/health/cluster"; then
    cat "$log_path"
    return 1
  fi
  cargo test --locked --workspace --test remote_store
  cargo test --locked --workspace --test end_to_end -- main_job:: bad_input:: client_commands::
}
