# shellcheck shell=bash
# The PostgreSQL tests: all of them on the oldest and the newest version, the module's on the others, and 100 servers of those two at once.
default_steps+=(test_postgres test_postgres_versions)

test_postgres() {
  install_debian_packages postgresql openssl etcd-server python3-venv
  # Debian's Patroni lacks the tag nostream. It runs as the server's user, who may have no access to the target directory.
  local prefix=$TEMPORARY_DIRECTORY/patroni
  chmod 755 "$TEMPORARY_DIRECTORY"
  /usr/bin/python3 -m venv "$prefix"
  "$prefix/bin/pip" install --quiet 'patroni[etcd3,psycopg2-binary]==5.0.0'
  PATH=$prefix/bin:$PATH cargo test --locked --workspace --test postgres -- --ignored --skip fleet::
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
  install_debian_packages postgresql openssl
  run_postgres_tests 16 decoding:: module:: requirements::
  run_postgres_tests 17 decoding:: module:: requirements::
  run_postgres_tests 18 --skip fleet:: --skip patroni::
  PATH=$TEMPORARY_DIRECTORY/postgresql-18/bin:$PATH WALBROKER_TEST_OTHER_PG_CONFIG=/usr/bin/pg_config \
    cargo test --locked --workspace --test postgres -- --ignored fleet::
}
