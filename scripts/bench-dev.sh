#!/usr/bin/env bash
# Runs one benchmark on a new dev cluster, and prints its JSON report without the per-second and per-class parts.
#
#   [ESCROWDB=bin/escrowdb] [DEV_FLAGS="--nodes 3 --shards 4"] [POLICY=even] [REPORT=report.json] scripts/bench-dev.sh BENCH_FLAGS...
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"

start_cluster
if [ -n "${POLICY:-}" ]; then
  kill "$dev_pid"
  wait "$dev_pid"
  rm -f "$endpoints"
  sed -i.old "1s/{/{\"rights_policy\": \"$POLICY\",/" "$directory/cluster/cluster.json"
  start_cluster
fi

status=0
"$escrowdb" bench --endpoints "$endpoints" --json "$@" >"$report" || status=$?
print_summary "$report"
exit "$status"
