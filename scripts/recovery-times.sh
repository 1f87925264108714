#!/usr/bin/env bash
# Times a restart, the replacement of a disk and the restore of a region on a dev cluster of two regions, after the retail workload has
# run for DURATION seconds, and on a second one after ten times as long. It also prints the sizes of a disk and of a region's object store.
# It needs jq, and fails if an audit changes. Each time ends when the region is healthy.
#
#   [ACCOUNTS=100000] [RATE=20000] [DURATION=30] [FACTORS="1 10"] [LOCAL_HISTORY=16MiB] [SHARDS=1] [REPEATS=3] [PAUSE=5] scripts/recovery-times.sh
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp -d)
data=$directory/data
stop_cluster() {
  [[ -z ${cluster_pid:-} ]] || { kill "$cluster_pid" && wait "$cluster_pid"; } || true
  cluster_pid=
  rm -rf "$data"
}
trap 'stop_cluster; rm -rf "$directory"' EXIT
go build -o "$directory/" ./cmd/escrowdb
echo '{"regions": ["us", "eu"], "links": [{"between": ["us", "eu"], "round_trip_ms": 80}]}' >"$directory/topology.json"

run_command() {
  "$directory/escrowdb" "$@" --data-dir "$data" >"$directory/output" 2>&1 || { cat "$directory/output" >&2 && return 1; }
}
get_audit() { run_command audit --json --region us --timeout 5m && jq -c '[.. | .balance_digest?, .history_digest? | values]' "$directory/output"; }
get_size() { du -skc "$@" | awk 'END { printf "%.0f", $1 / 1024 }'; }

restart_node() { run_command fault start us-3; }
replace_disk() { rm -rf "$data/us-3" && restart_node; }
restore_region() { rm -rf "$data"/us-{1,2,3} && run_command restore us --accept-data-loss --timeout 1h && run_command open us; }

# print_times FUNCTION NODE... kills the nodes, and times the function.
print_times() {
  local start_time node
  printf '  %-15s' "$1"
  for _ in $(seq "${REPEATS:-3}"); do
    for node in "${@:2}"; do run_command fault kill "$node"; done
    start_time=$EPOCHREALTIME
    "$1"
    run_command cluster wait --region us --timeout 1h
    awk "BEGIN { printf \" %6.1f s\", $EPOCHREALTIME - $start_time }"
    [[ $(get_audit) == "$expected_audit" ]] || { echo "the audit has changed" >&2 && exit 1; }
    # A restored region needs a moment for its first restore points.
    sleep "${PAUSE:-5}"
  done
  echo
}

for factor in ${FACTORS:-1 10}; do
  "$directory/escrowdb" dev --data-dir "$data" --base-port 0 --topology "$directory/topology.json" --shards "${SHARDS:-1}" \
    --local-history "${LOCAL_HISTORY:-16MiB}" >"$directory/dev.log" 2>&1 &
  cluster_pid=$!
  until run_command cluster wait 2>/dev/null; do kill -0 "$cluster_pid" && sleep 1; done
  "$directory/escrowdb" bench --endpoints "$data/endpoints.json" --workload retail --accounts "${ACCOUNTS:-100000}" --rate "${RATE:-20000}" \
    --duration "$((factor * ${DURATION:-30}))s" --settle-timeout 10m --json >"$directory/bench.json" 2>"$directory/output" || { cat "$directory/output" >&2 && exit 1; }
  echo "${factor}x: $(jq .payment_count "$directory/bench.json") payments. A node has $(get_size "$data"/us-1/shard-*) MiB besides its write-ahead log." \
    "The store has $(get_size "$data"/archive.store/*/us) MiB, of which $(get_size /dev/null "$data"/archive.store/*/us/*/slot-* 2>/dev/null) are restore points."
  expected_audit=$(get_audit)
  print_times restart_node us-3
  print_times replace_disk us-3
  print_times restore_region us-{1,2,3}
  stop_cluster
done
