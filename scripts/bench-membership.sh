#!/usr/bin/env bash
# Runs a workload on a new dev cluster while one region grows from 3 to 6 nodes, replaces a node, and restarts all its
# nodes in turn. Prints the time of each step, and the JSON report without the per-second and per-class parts.
#
#   [ESCROWDB=bin/escrowdb] [REGION=us] [DURATION=90] [DEV_FLAGS="--shards 4"] [REPORT=report.json] \
#     scripts/bench-membership.sh [BENCH_FLAGS...]
#
# It fails if the benchmark does, or if the changes take longer than DURATION seconds.
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"

region=${REGION:-us}
duration=${DURATION:-90}

start_cluster

"$escrowdb" bench --endpoints "$endpoints" --json --workload peak --duration "${duration}s" "$@" >"$report" &
bench_pid=$!
wait_for_load --region "$region"
SECONDS=0
sleep 8

run_step() {
  echo "${SECONDS}s: cluster $*" >&2
  "$escrowdb" cluster "$@" "${cluster[@]}" --region "$region" >&2
}
run_step add "$region-4" --zone "$region-a" --no-rebalance
run_step add "$region-5" --zone "$region-b" --no-rebalance
run_step add "$region-6" --zone "$region-c"
run_step replace "$region-2" "$region-7"
run_step restart
run_step show
change_seconds=$SECONDS

status=0
wait "$bench_pid" || status=$?
bench_pid=
print_summary "$report"
if ((change_seconds > duration)); then
  echo "the changes took ${change_seconds}s, longer than DURATION=$duration" >&2
  exit 1
fi
exit "$status"
