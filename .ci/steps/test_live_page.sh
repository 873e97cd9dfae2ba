# shellcheck shell=bash
# The broker's live page: lints, types and a browser test.
default_steps+=(test_live_page)

test_live_page() {
  install_debian_packages chromium
  local -x WALBROKER_TEST_BINARY=$BINARY_PATH
  local npm=(npm --prefix crates/broker/dashboard)
  "${npm[@]}" ci --no-audit --no-fund
  "${npm[@]}" run check
  "${npm[@]}" test
}
