#!/usr/bin/env bash
# Restarts the region us of a new dev cluster under the peak workload, and prints the second of the load at which that began and ended,
# on_time_share of each shard in windows of 5 s, and the number of payee lookups. It needs jq, and fails on a violation.
#
#   [ESCROWDB=bin/escrowdb] [MODE=region] [WARMUP=40] [DOWNTIME=3] [DEV_FLAGS="--nodes 12"] [REPORT=report.json] scripts/bench-restart.sh BENCH_FLAGS...
#
# The restart begins after WARMUP seconds of load, in which the nodes store their payee tables.
# The MODE region kills all nodes at once, zone every third, and rolling stops one at a time. Each is down for DOWNTIME seconds. Every node has one Go processor.
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"

downtime=${DOWNTIME:-3}

# restart_nodes FILTER restarts the nodes of us, gateways included, whose index satisfies the jq expression.
restart_nodes() {
  local action names
  names=$(jq -r ".regions.us.nodes | to_entries[] | select(.key | $1) | .value.name" "$endpoints")
  for action in kill start; do
    [ "$action" = kill ] || sleep "$downtime"
    xargs -P 0 -n 1 "$escrowdb" fault "${cluster[@]}" "$action" <<<"$names" >&2
  done
}

start_cluster env GOMAXPROCS=1
"$escrowdb" bench --endpoints "$endpoints" --json --workload peak --audit-interval 0 --settle-timeout 10m "$@" >"$report" 2>"$directory/bench.log" &
bench_pid=$!
until grep -q '^running' "$directory/bench.log"; do
  kill -0 "$bench_pid" || { cat "$directory/bench.log" >&2 && exit 1; }
  sleep 0.2
done
sleep "${WARMUP:-40}"
start_time=$EPOCHREALTIME
case ${MODE:-region} in
  region) restart_nodes true ;;
  zone) restart_nodes '. % 3 == 0' ;;
  rolling)
    fault="$(printf '%q ' "$escrowdb" fault "${cluster[@]}")"
    "$escrowdb" cluster restart "${cluster[@]}" --region us --command "$fault stop \$NODE && sleep $downtime && $fault start \$NODE" >&2
    ;;
  *) echo "MODE is $MODE, expected region, zone or rolling" >&2 && exit 2 ;;
esac
end_time=$EPOCHREALTIME

status=0
wait "$bench_pid" || status=$?
bench_pid=
jq -r --argjson times "[$start_time, $end_time]" '.load_start_unix_seconds as $start |
  "restart_seconds \($times | map(. - $start | round))",
  (.per_shard[] | "\(.region) shard \(.shard): \(.window_on_time_shares | map(. * 1000 | round / 1000))"),
  "payee_lookups \(.counters.payee_lookups // 0)", "generator_lag_p99_ms \(.generator_lag_p99_ms)"' "$report"
((status == 0)) || tail -n 5 "$directory/bench.log" >&2
exit "$status"
