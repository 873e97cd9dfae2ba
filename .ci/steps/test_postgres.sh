# shellcheck shell=bash
# The PostgreSQL tests: all of them on the oldest and the newest version, and the module's on the others.
default_steps+=(test_postgres test_postgres_versions)

test_postgres() {
  install_debian_packages postgresql openssl
  cargo test --locked --workspace --test postgres -- --ignored
}

# Runs the tests that match the filters "${@:2}" on conda-forge's build of version $1.
run_postgres_tests() {
  # Under root, the server runs as a user who may have no access to the target directory.
  local prefix=$TEMPORARY_DIRECTORY/postgresql-$1
  chmod 755 "$TEMPORARY_DIRECTORY"
  run_installer micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "postgresql=$1"
  PATH=$prefix/bin:$PATH cargo test --locked --workspace --test postgres -- --ignored "${@:2}"
}

test_postgres_versions() {
  install_debian_packages openssl
  run_postgres_tests 16 module:: requirements::
  run_postgres_tests 17 module:: requirements::
  run_postgres_tests 18
}
