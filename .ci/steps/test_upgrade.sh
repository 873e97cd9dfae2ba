# shellcheck shell=bash
# The upgrades from earlier releases, whose binaries are built from this repository's history.
default_steps+=(test_upgrade)

# Keeps only the binary of the release "$1" at the commit "$2", and builds it once.
install_release() (
  local root=$TARGET_DIRECTORY/releases/$1 commit=$2
  [[ -x $root/bin/walbroker && -e $root/$commit ]] && return
  rm -rf "$root"
  git archive --prefix "$commit/" "$commit" | tar -x -C "$TEMPORARY_DIRECTORY"
  isolate_build
  CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug --root "$root" \
    --path "$TEMPORARY_DIRECTORY/$commit/crates/cli" --target-dir "$TEMPORARY_DIRECTORY/target"
  touch "$root/$commit"
)

test_upgrade() {
  install_debian_packages postgresql
  install_release 0.6.0 4fb9ce34
  # The last release with format level 1, from which `cluster upgrade` migrates.
  install_release 0.5.0 605acfc2
  rm -rf "$TEMPORARY_DIRECTORY/target"
  cargo test --locked --workspace --test upgrade -- --ignored
}
