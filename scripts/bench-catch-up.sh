#!/usr/bin/env bash
# Partitions a new dev cluster under load, heals it while the load continues, and prints the time from the heal until
# the balances agree and until the history is complete, local_p99_ms of each second after the heal, and the JSON report
# without its per-second and per-class parts. The defaults leave 3 million payments to merge.
# It fails on a violation, and if the balances take more than the promised 5 s.
#
#   [ESCROWDB=bin/escrowdb] [FAULT="isolate ap"] [RATE=30000] [PARTITION=100] [AFTER=20] [DEV_FLAGS="--shards 4"] \
#     [REMAINING_FAULT="partition ap us,sa,af"] [RESTART="eu-1 eu-2"] [RESTART_LEAD=15] [REPORT=report.json] \
#     scripts/bench-catch-up.sh [BENCH_FLAGS...]
#
# PARTITION and AFTER are the seconds of load before and after the heal. The balances agree once every shard has applied
# a cut of every other region that is newer than the heal. REMAINING_FAULT, by default none, makes the heal partial.
# The nodes of RESTART, by default none, are killed and started again RESTART_LEAD seconds before the heal.
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"

rate=${RATE:-30000}
partition=${PARTITION:-100}
after=${AFTER:-20}
warmup=3
convergence_limit=5
read -ra fault <<<"${FAULT:-isolate ap}"
read -ra remaining_fault <<<"${REMAINING_FAULT:-}"
read -ra restarted_nodes <<<"${RESTART:-}"

start_cluster

"$escrowdb" bench --endpoints "$endpoints" --json --workload peak --rate "$rate" \
  --duration "$((warmup + partition + after))s" "$@" >"$report" 2>"$directory/bench.log" &
bench_pid=$!
wait_for_load || { cat "$directory/bench.log" >&2; exit 1; }
sleep "$warmup"
"$escrowdb" fault "${cluster[@]}" "${fault[@]}" >&2
sleep "$partition" &
partition_pid=$!
if ((${#restarted_nodes[@]} > 0)); then
  sleep "$((partition - ${RESTART_LEAD:-15}))"
  for action in kill start; do
    for node in "${restarted_nodes[@]}"; do "$escrowdb" fault "${cluster[@]}" "$action" "$node" >&2; done
  done
fi
wait "$partition_pid"
heal_time=$(date +%s.%N)
"$escrowdb" fault "${cluster[@]}" heal >&2
((${#remaining_fault[@]} == 0)) || "$escrowdb" fault "${cluster[@]}" "${remaining_fault[@]}" >&2

get_elapsed() { awk -v now="$(date +%s.%N)" -v heal="$heal_time" 'BEGIN { printf "%.2f", now - heal }'; }

# is_below FIELD LIMIT succeeds if every node answers, and every value of FIELD in their statuses is below LIMIT.
is_below() {
  "$escrowdb" status "${cluster[@]}" --json | grep -Eo "\"$1\": *\"?[-+.e0-9]+" |
    awk -F'[: "]+' -v limit="$2" '$3 + 0 >= limit + 0 { above = 1 } END { exit above || !NR }'
}

until is_below lag_seconds "$(get_elapsed)"; do
  kill -0 "$bench_pid"
  sleep 0.05
done
balances_seconds=$(get_elapsed)
echo "balances_seconds $balances_seconds"
until is_below history_backlog_bytes 1; do
  kill -0 "$bench_pid"
  sleep 0.25
done
echo "history_seconds $(get_elapsed)"

status=0
wait "$bench_pid" || status=$?
bench_pid=
heal_offset=$(grep -Eo '"load_start_unix_seconds":[.0-9]+' "$report" | awk -F: -v heal="$heal_time" '{ printf "%.2f", heal - $2 }')
echo "heal_offset_seconds $heal_offset"
for field in local_p99_ms false_refusal_share; do
  echo "$field by second, with the heal in the fourth: $(sed -E 's/.*"per_second":\[([^]]*)\].*/\1/' "$report" |
    grep -Eo "\"$field\":[-+.e0-9]+" | tail -n "+$((${heal_offset%.*} - 2))" | awk -F: '{ printf "%.3g ", $2 }')"
done
print_summary "$report"
((status == 0)) || tail -n 5 "$directory/bench.log" >&2
if awk -v seconds="$balances_seconds" -v limit="$convergence_limit" 'BEGIN { exit seconds <= limit }'; then
  echo "balances_seconds is $balances_seconds, expected at most $convergence_limit" >&2
  status=1
fi
exit "$status"
