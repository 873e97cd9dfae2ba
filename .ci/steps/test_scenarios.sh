# shellcheck shell=bash
# The small scenarios that `cargo test` ignores.
# They check the promised times, so they share neither the cores nor the disk with another step.
exclusive_steps+=(test_scenarios)

test_scenarios() {
  install_debian_packages iproute2
  cargo test --locked --workspace --test scenarios -- --ignored
}
