# shellcheck shell=bash
# The Python package and the Node example: lints, types, and a run through failing nodes.
default_steps+=(test_language_clients)

test_language_clients() {
  install_debian_packages python3-venv
  python3 -m venv "$TOOLS_DIRECTORY/python-client"
  local -x PATH=$TOOLS_DIRECTORY/python-client/bin:$PATH
  pip install --quiet './clients/python[dev]'
  (
    cd clients/python || exit
    ruff format --no-cache --check .
    ruff check --no-cache .
    mypy --cache-dir "$TEMPORARY_DIRECTORY/mypy"
  )
  npm --prefix examples/node ci --no-audit --no-fund
  npm --prefix examples/node run check
  cargo test --locked --workspace --test end_to_end -- --ignored language_clients::
}
