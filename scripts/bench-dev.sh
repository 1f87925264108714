#!/usr/bin/env bash
# Runs one benchmark on a new dev cluster, and prints its JSON report without the per-second and per-class parts.
#
#   [ESCROWDB=bin/escrowdb] [DEV_FLAGS="--nodes 3 --shards 4"] [REPORT=report.json] scripts/bench-dev.sh BENCH_FLAGS...
set -euo pipefail

escrowdb=${ESCROWDB:-bin/escrowdb}
directory=$(mktemp -d)
report=${REPORT:-$directory/report.json}
read -ra dev_flags <<<"${DEV_FLAGS:-}"

"$escrowdb" dev --data-dir "$directory/cluster" --base-port 0 "${dev_flags[@]}" >"$directory/dev.log" 2>&1 &
dev_pid=$!
trap 'kill "$dev_pid"; wait "$dev_pid"; rm -rf "$directory"' EXIT
until [ -f "$directory/cluster/endpoints.json" ]; do
  kill -0 "$dev_pid" || { cat "$directory/dev.log" >&2; exit 1; }
  sleep 0.1
done

status=0
"$escrowdb" bench --endpoints "$directory/cluster/endpoints.json" --json "$@" >"$report" || status=$?
sed -E 's/,"(counters|per_class|per_second)":.*/}/' "$report"
exit "$status"
