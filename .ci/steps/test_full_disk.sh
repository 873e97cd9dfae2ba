# shellcheck shell=bash
# Nodes on small file systems, which need user namespaces.
default_steps+=(test_full_disk)

test_full_disk() {
  cargo test --locked --workspace --test end_to_end -- --ignored health::
}
