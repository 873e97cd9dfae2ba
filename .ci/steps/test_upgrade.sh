# shellcheck shell=bash
# The upgrade from the previous release, whose binary is built from this repository's history.
default_steps+=(test_upgrade)

# Release 0.5.0.
readonly PREVIOUS_RELEASE_COMMIT=605acfc2

# Keeps only the binary, and builds it once.
install_previous_release() (
  local root=$TARGET_DIRECTORY/previous
  [[ -x $root/bin/walbroker && -e $root/$PREVIOUS_RELEASE_COMMIT ]] && return
  rm -rf "$root"
  git archive --prefix source/ "$PREVIOUS_RELEASE_COMMIT" | tar -x -C "$TEMPORARY_DIRECTORY"
  isolate_build
  CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug --root "$root" \
    --path "$TEMPORARY_DIRECTORY/source/crates/cli" --target-dir "$TEMPORARY_DIRECTORY/target"
  rm -rf "$TEMPORARY_DIRECTORY/target"
  touch "$root/$PREVIOUS_RELEASE_COMMIT"
)

test_upgrade() {
  install_debian_packages postgresql
  install_previous_release
  cargo test --locked --workspace --test upgrade -- --ignored
}
