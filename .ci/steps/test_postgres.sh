# shellcheck shell=bash
# The PostgreSQL tests, with Debian's server.
default_steps+=(test_postgres)

test_postgres() {
  install_debian_packages postgresql openssl
  cargo test --locked --workspace --test postgres -- --ignored
}
