#!/usr/bin/env bash
# Runs a workload on a new dev cluster, and prints the sizes of a disk and of a region's object store. It then times
# a restart, the replacement of a disk and the restore of the region us on its nodes, each until that region is healthy. Every node
# has one Go processor. It needs jq, and fails if the audit changes.
#
#   [ESCROWDB=bin/escrowdb] [DEV_FLAGS="--shards 1 --local-history 16MiB"] [REPEATS=3] scripts/recovery-times.sh BENCH_FLAGS...
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"
data=$directory/cluster

run_command() { "$escrowdb" "$@" "${cluster[@]}" >"$directory/output" 2>&1 || { cat "$directory/output" >&2 && return 1; }; }
get_audit() { run_command audit --json --region us --timeout 5m && jq -e .regions.us.digest "$directory/output"; }
get_size() { { du -skc /dev/null "$@" 2>/dev/null || true; } | awk 'END { printf "%.0f", $1 / 1024 }'; }

restart_node() { run_command fault start us-3; }
replace_disk() { rm -rf "$data/us-3" && restart_node; }
restore_region() {
  local node TIMEFORMAT="restore command seconds: %1R; CPU seconds with the workers: %1U user, %1S system"
  rm -rf "$data"/us-{1,2,3} "$directory/restored"
  for node in us-{1,2,3,witness}; do
    GOMAXPROCS=1 "$escrowdb" restore-node --config "$data/$node.config/cluster.json" --name "$node" --data-dir "$data/$node" >/dev/null &
    worker_pids+=($!)
  done
  time {
    "$escrowdb" restore us --on-nodes --accept-data-loss --endpoints "$endpoints" --output "$directory/restored" | grep 'restore point'
    wait "${worker_pids[@]}"
  }
  worker_pids=()
  for node in us-{1,2,3,witness}; do run_command fault start "$node"; done
}

# print_times FUNCTION NODE... kills the nodes, and times the function.
print_times() {
  local start_time node times=""
  for _ in $(seq "${REPEATS:-3}"); do
    for node in "${@:2}"; do run_command fault kill "$node"; done
    start_time=$EPOCHREALTIME
    "$1"
    run_command cluster wait --region us --timeout 1h
    times+=$(awk "BEGIN { printf \" %.1f\", $EPOCHREALTIME - $start_time }")
    [[ $(get_audit) == "$expected_audit" ]] || { echo "the audit has changed" >&2 && exit 1; }
  done
  echo "$1 seconds:$times"
}

start_cluster env GOMAXPROCS=1
"$escrowdb" bench --endpoints "$endpoints" --json --settle-timeout 10m "$@" >"$report"
store=("$data"/archive.store/*/us)
echo "payments: $(jq .payment_count "$report")"
echo "MiB on a node: $(get_size "$data"/us-1/shard-*), of which filter: $(get_size "$data"/us-1/shard-*.filter*), besides the write-ahead log"
echo "MiB in the store: $(get_size "${store[@]}"), of which restore points: $(get_size "${store[0]}"/*/slot-*)"
expected_audit=$(get_audit)
print_times restart_node us-3
print_times replace_disk us-3
REPEATS=1 print_times restore_region us-{1,2,3,witness}
