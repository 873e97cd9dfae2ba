# shellcheck shell=bash
# The documentation, and the configurations that a workspace build does not cover.
default_steps+=(check_builds)

check_builds() {
  isolate_build
  RUSTDOCFLAGS='-D warnings' cargo doc --locked --workspace --no-deps --document-private-items --keep-going

  # A workspace build always enables the `server` feature, which the client library omits.
  cargo check --locked --package walbroker-client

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
