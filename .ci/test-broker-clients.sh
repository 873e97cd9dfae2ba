#!/usr/bin/env bash
# Checks the Python example and grpcurl against a real broker: test-broker-clients.sh WALBROKER
# Needs grpcurl and the packages of examples/python/requirements-dev.txt on PATH.
set -euo pipefail
binary=$(realpath "$1")
cd "$(dirname "$0")/../examples/python"

output_directory=$(mktemp -d)
log_path=$output_directory/broker.log
"$binary" broker --listen 127.0.0.1:0 --log-level info 2>"$log_path" &
broker_pid=$!
trap 'kill "$broker_pid"; rm -rf "$output_directory"' EXIT

python -m grpc_tools.protoc -I ../../crates/proto/proto \
  --{python,grpc_python,mypy,mypy_grpc}_out="$output_directory" walbroker/v1/{broker,common}.proto
ruff format --no-cache --check .
ruff check --no-cache .
MYPYPATH=$output_directory mypy --cache-dir "$output_directory/cache" progress_example.py

until address=$(grep -o -m 1 '127\.0\.0\.1:[0-9]*' "$log_path"); do
  kill -0 "$broker_pid"
  sleep 0.1
done

PYTHONPATH=$output_directory python progress_example.py "$address" |
  diff - <(printf 'node 1 committed %s\n' 8192 16384 24576)

call_method() {
  grpcurl -plaintext -max-time 30 -d "$2" "$address" "$1"
}
call_method grpc.health.v1.Health/Check '{}' | grep '"SERVING"'
worst_timelines=$(call_method walbroker.v1.Broker/ListWorstTimelines '{}')
timeline=$(grep -o -m 1 '[0-9a-f]\{32\}' <<<"$worst_timelines")
call_method walbroker.v1.Broker/GetTimeline "{\"timeline\": \"$timeline\"}" | grep '"commitLsn": "24576"'
