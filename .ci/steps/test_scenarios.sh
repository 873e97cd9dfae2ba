# shellcheck shell=bash
# The small scenarios that `cargo test` ignores.
default_steps+=(test_scenarios)

test_scenarios() {
  cargo test --locked --workspace --test scenarios -- --ignored
}
