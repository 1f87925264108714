#!/usr/bin/env bash
# Alternates TigerBeetle's own benchmark, bulk with one shard and bulk with three, each on a new cluster of three replicas
# on loopback, and prints one line per run. It needs Linux, taskset, python3, 32 GiB of memory and 15 GB of disk.
#
#   [ROUNDS=3] [ACCOUNTS=1000000] [DURATION=12s] [TRANSFERS=2000000] [CACHE_GRID=4GiB] [BASE_PORT=7300] \
#     scripts/compare-tigerbeetle.sh ESCROWDB_BINARY TIGERBEETLE_BINARY DATA_DIRECTORY
#
# Each replica is pinned to one of the first three cores of the script's affinity mask, and the generator to the rest.
# EscrowDB's witness shares the third replica's core. The servers use the 10 ports from BASE_PORT, and one disk.
# TigerBeetle (tested with 0.17.10) runs without --development, so with direct I/O, and with CACHE_GRID per replica.
#
# Both workloads keep 32,756 transfers with time-ordered IDs outstanding, in the largest batches. They differ as follows:
# - bulk runs for DURATION. TigerBeetle's benchmark takes a count, TRANSFERS; the default is 12 s at 167,000/s.
# - bulk has one SDK client, and TigerBeetle four clients with one batch of 8,189 each.
# - Payers and payees follow a Zipf distribution, with exponent 1.0 in bulk and 0.99 in TigerBeetle.
# - EscrowDB checks the payer's balance. The accounts of TigerBeetle's benchmark have no balance limit.
# - TigerBeetle also indexes random user data and codes, and so writes more. Its optional balance history is off.
#   Both index transfers by ID and by account.
# - The p99 is over transfers in bulk, and over batches in TigerBeetle.
# - bulk checks the answers and the final balances. TigerBeetle's benchmark checks the status of each transfer.
#
# CPU time is the user and system time of each replica's process during the load, without the creation of the accounts.
set -euo pipefail
if (($# != 3)); then
  echo "Usage: $0 ESCROWDB_BINARY TIGERBEETLE_BINARY DATA_DIRECTORY" >&2
  exit 2
fi
tigerbeetle=$2
mkdir -p "$3"
export ESCROWDB=$1 TMPDIR=$3 LC_ALL=C
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"

account_count=${ACCOUNTS:-1000000} transfer_count=${TRANSFERS:-2000000} base_port=${BASE_PORT:-7300}
client_count=4 batch_size=8189 run_timeout_seconds=180
run_directory=$directory/run
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
if ((${#cores[@]} < 4)); then
  echo "The affinity mask has ${#cores[@]} cores, but three replicas and the generator need at least 4." >&2
  exit 1
fi
generator_cores=$(IFS=,; echo "${cores[*]:3}")

# fail_run MESSAGE prints the end of each log of the current run, and exits.
fail_run() {
  tail -n 15 "$run_directory"/*.log >&2
  echo "$1" >&2
  exit 1
}

# start_server CORE NAME COMMAND...
start_server() {
  taskset -c "$1" "${@:3}" >"$run_directory/$2.log" 2>&1 &
  worker_pids+=($!)
}

# start_generator COMMAND... runs a benchmark in the background, with its standard output in $report.
start_generator() {
  timeout "$run_timeout_seconds" taskset -c "$generator_cores" "$@" >"$report" 2>"$run_directory/generator.log" &
  bench_pid=$!
}

wait_for_generator() {
  wait "$bench_pid" || fail_run "The generator exited with status $?; 124 is the timeout of $run_timeout_seconds s."
  bench_pid=""
}

# wait_for_log NAME TEXT PID waits until the log NAME contains TEXT. It fails if the process PID exits without writing it.
wait_for_log() {
  local is_running=true
  until [[ -f $run_directory/$1.log && $(<"$run_directory/$1.log") == *"$2"* ]]; do
    $is_running || fail_run "$1 exited before it logged '$2'."
    kill -0 "$3" 2>/dev/null || is_running=false
    sleep 0.02
  done
}

remove_cluster() {
  local pid
  for pid in "${worker_pids[@]}"; do
    kill -0 "$pid" || fail_run "The server with PID $pid exited during the run."
  done
  kill "${worker_pids[@]}"
  wait
  worker_pids=()
  rm -rf "$run_directory"
  sync --file-system "$directory"
}

# get_cpu_ticks prints the user and system time of each server, in clock ticks.
get_cpu_ticks() {
  local pid fields
  for pid in "${worker_pids[@]}"; do
    read -ra fields <"/proc/$pid/stat"
    printf '%d ' $((fields[13] + fields[14]))
  done
}

# print_row SYSTEM TRANSFERS_PER_SECOND SECONDS P99_MS CPU_US CPU_US CPU_US
print_row() { printf '%-5d %-20s %11.0f %7.1f %7.0f %7.2f %5.2f %5.2f\n' "$round" "$@"; }

run_tigerbeetle() {
  local index start_ticks values
  local addresses=127.0.0.1:$base_port,127.0.0.1:$((base_port + 1)),127.0.0.1:$((base_port + 2))
  mkdir "$run_directory"
  for index in 0 1 2; do
    # The benchmark connects only to cluster 0.
    "$tigerbeetle" format --cluster=0 --replica="$index" --replica-count=3 "$run_directory/$index.tigerbeetle" \
      2>"$run_directory/format.log" || fail_run "tigerbeetle format failed for replica $index."
    start_server "${cores[index]}" "replica-$index" \
      "$tigerbeetle" start --addresses="$addresses" --cache-grid="${CACHE_GRID:-4GiB}" "$run_directory/$index.tigerbeetle"
  done
  for index in 0 1 2; do
    wait_for_log "replica-$index" "listening on" "${worker_pids[index]}"
  done

  start_generator "$tigerbeetle" benchmark --addresses="$addresses" --seed="$seed" --clients="$client_count" \
    --account-count="$account_count" --account-distribution=zipfian --no-history \
    --transfer-count="$transfer_count" --transfer-batch-count="$batch_size" --query-count=0 --print-batch-timings
  # The first batch timing marks the start of the load. The CPU time therefore omits about one batch.
  wait_for_log generator " tx in " "$bench_pid"
  start_ticks=$(get_cpu_ticks)
  wait_for_generator
  values=$(python3 - "$report" $((transfer_count - batch_size)) "$start_ticks" "$(get_cpu_ticks)" <<'PYTHON'
import os, pathlib, re, sys

report = pathlib.Path(sys.argv[1]).read_text()
for pattern in r"load accepted = (\d+)", r"batches in ([\d.]+) s", r"batch latency p99 += (\d+)":
    print(re.findall(pattern, report)[0])
for start, end in zip(sys.argv[3].split(), sys.argv[4].split()):
    print((int(end) - int(start)) / os.sysconf("SC_CLK_TCK") * 1e6 / int(sys.argv[2]))
PYTHON
  )
  remove_cluster
  # shellcheck disable=SC2086 # Each value is one argument.
  print_row TigerBeetle $values
}

# run_escrowdb SHARD_COUNT
run_escrowdb() {
  local index port node_flags values hosts=() names=(us-1 us-2 us-3 us-witness)
  mkdir "$run_directory"
  for index in 0 1 2; do
    port=$((base_port + 3 * index))
    hosts+=(--host "us,127.0.0.1,zone=zone-$index,peer_port=$port,http_port=$((port + 1)),grpc_port=$((port + 2))")
  done
  "$escrowdb" init --output-dir "$run_directory/cluster" --shards "$1" "${hosts[@]}" \
    --host "us,127.0.0.1,zone=zone-2,peer_port=$((base_port + 9)),witness" >/dev/null
  for index in "${!names[@]}"; do
    node_flags=(--config "$run_directory/cluster/cluster.json" --name "${names[index]}" --data-dir "$run_directory/${names[index]}")
    "$escrowdb" node "${node_flags[@]}" --format >"$run_directory/format.log" 2>&1 || fail_run "Formatting ${names[index]} failed."
    start_server "${cores[index < 2 ? index : 2]}" "${names[index]}" "$escrowdb" node "${node_flags[@]}"
  done

  start_generator "$escrowdb" bench --endpoints "$run_directory/cluster/endpoints.json" --json --seed "$seed" --workload bulk \
    --accounts "$account_count" --duration "${DURATION:-12s}" --concurrency $((client_count * batch_size)) --audit-interval 0
  wait_for_generator
  values=$(python3 - "$report" <<'PYTHON'
import json, pathlib, sys

report = json.loads(pathlib.Path(sys.argv[1]).read_text())
print(report["confirmed_per_second"], report["duration_seconds"], report["p99_ms"])
cpu_shares = {node["name"]: node["cpu_share"] for node in report["per_node"]}
for name in "us-1", "us-2", "us-3":
    print(cpu_shares[name] * 1e6 / report["confirmed_per_second"])
PYTHON
  )
  remove_cluster
  # shellcheck disable=SC2086 # Each value is one argument.
  print_row "EscrowDB, shards=$1" $values
}

"$escrowdb" version
"$tigerbeetle" version
echo "Replicas on cores ${cores[*]:0:3}, generator on $generator_cores, $account_count accounts"
printf '%-5s %-20s %11s %7s %7s   %s\n' ROUND SYSTEM TRANSFERS/S SECONDS 'P99 MS' 'CPU US/TRANSFER OF EACH REPLICA'
for ((round = 1; round <= ${ROUNDS:-3}; round++)); do
  seed=$((RANDOM * 32768 + RANDOM + 1))
  run_tigerbeetle
  run_escrowdb 1
  run_escrowdb 3
done
