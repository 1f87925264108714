#!/usr/bin/env bash
# Runs a workload on a new dev cluster while one region grows from 3 to 6 nodes, replaces a node, and restarts all its
# nodes in turn. Prints the time of each step, and the JSON report without the per-second and per-class parts.
#
#   [ESCROWDB=bin/escrowdb] [REGION=us] [DURATION=90] [DEV_FLAGS="--shards 4"] [REPORT=report.json] \
#     scripts/bench-membership.sh [BENCH_FLAGS...]
#
# It fails if the benchmark does, or if the changes take longer than DURATION seconds.
set -euo pipefail

escrowdb=${ESCROWDB:-bin/escrowdb}
region=${REGION:-us}
duration=${DURATION:-90}
directory=$(mktemp -d)
report=${REPORT:-$directory/report.json}
read -ra dev_flags <<<"${DEV_FLAGS:-}"

"$escrowdb" dev --data-dir "$directory/cluster" --base-port 0 "${dev_flags[@]}" >"$directory/dev.log" 2>&1 &
dev_pid=$!
trap 'kill "$dev_pid" ${bench_pid:-} 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
until [ -f "$directory/cluster/endpoints.json" ]; do
  kill -0 "$dev_pid" || { cat "$directory/dev.log" >&2; exit 1; }
  sleep 0.1
done

"$escrowdb" bench --endpoints "$directory/cluster/endpoints.json" --json --workload peak --duration "${duration}s" "$@" >"$report" &
bench_pid=$!
# Openings are not payments, so the first payment marks the start of the load.
until "$escrowdb" audit --data-dir "$directory/cluster" --region "$region" --json | grep -Eq '"payment_count": *"?[1-9]'; do
  kill -0 "$bench_pid"
  sleep 1
done
SECONDS=0
sleep 8

run_step() {
  echo "${SECONDS}s: cluster $*" >&2
  "$escrowdb" cluster "$@" --data-dir "$directory/cluster" --region "$region" >&2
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
sed -E 's/,"(counters|per_class|per_second)":.*/}/' "$report"
if ((change_seconds > duration)); then
  echo "the changes took ${change_seconds}s, longer than DURATION=$duration" >&2
  exit 1
fi
exit "$status"
