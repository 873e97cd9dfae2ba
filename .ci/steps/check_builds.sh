# shellcheck shell=bash
# The documentation, and the configurations that a workspace build does not cover.
default_steps+=(check_builds)

check_builds() {
  isolate_build
  RUSTDOCFLAGS='-D warnings' cargo doc --locked --workspace --no-deps --document-private-items --keep-going

  check_client_library

  cargo clippy --locked --package walbroker --no-default-features -- -D warnings
  cargo tree --locked --package walbroker --no-default-features --edges normal >"$TEMPORARY_DIRECTORY/packages"
  if grep '/testing/[^/]*)' "$TEMPORARY_DIRECTORY/packages"; then
    echo "error: walbroker depends on test code without the feature harness"
    return 1
  fi

  # The fuzz targets are their own workspace, and take their versions from this one.
  cp Cargo.lock fuzz/Cargo.lock
  cargo fmt --manifest-path fuzz/Cargo.toml --check
  cargo check --manifest-path fuzz/Cargo.toml

  cargo package --locked --workspace --allow-dirty --no-verify --quiet
}

# A workspace build always enables the features that the client library omits by default.
check_client_library() {
  local max_package_count=130 packages=$TEMPORARY_DIRECTORY/client-packages
  cargo clippy --locked --package walbroker-client -- -D warnings
  cargo tree --locked --package walbroker-client --edges normal --prefix none --format '{p} {f}' |
    sed 's/ (\*)$//' | sort --unique >"$packages"
  if (($(wc -l <"$packages") > max_package_count)); then
    echo "error: walbroker-client has $(wc -l <"$packages") packages, above the limit of $max_package_count"
    return 1
  fi
  if grep -E '^walbroker-(log-|page-|gateway|service|broker )|^walbroker-.*[ ,](server|router|store)(,|$)' "$packages"; then
    echo "error: walbroker-client depends on code of the nodes"
    return 1
  fi
}
