# shellcheck shell=bash
# Not a default step, because it compiles everything three more times. Run it before a release.

check_release() {
  isolate_build
  cargo package --locked --workspace
  cargo install --locked --path crates/cli --root "$TEMPORARY_DIRECTORY/from-path"
  cargo install --locked --git "file://$PWD" walbroker --root "$TEMPORARY_DIRECTORY/from-git"
  (cd "$TEMPORARY_DIRECTORY" && from-path/bin/walbroker demo && from-git/bin/walbroker demo)
}
