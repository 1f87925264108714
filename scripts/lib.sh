# shellcheck shell=bash
# Functions of the scripts that measure a temporary dev cluster. A script sources this file.
# shellcheck disable=SC2034 # The scripts read these variables.

dev_pid="" bench_pid="" worker_pids=()
escrowdb=${ESCROWDB:-bin/escrowdb}
directory=$(mktemp -d)
cluster=(--data-dir "$directory/cluster")
endpoints=$directory/cluster/endpoints.json
report=${REPORT:-$directory/report.json}
read -ra dev_flags <<<"${DEV_FLAGS:-}"

# The exit of the script stops dev, the processes in worker_pids, and the benchmark if bench_pid is set.
trap 'kill $dev_pid $bench_pid "${worker_pids[@]}" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

# start_cluster [WRAPPER...] starts dev with dev_flags, and waits until it is ready.
start_cluster() {
  "$@" "$escrowdb" dev "${cluster[@]}" --base-port 0 "${dev_flags[@]}" >"$directory/dev.log" 2>&1 &
  dev_pid=$!
  until [ -f "$endpoints" ]; do
    kill -0 "$dev_pid" || { cat "$directory/dev.log" >&2; exit 1; }
    sleep 0.1
  done
}

# wait_for_load [AUDIT_FLAGS...] waits for the first payment, since openings are not payments. It fails if the benchmark
# exits first.
wait_for_load() {
  until "$escrowdb" audit "${cluster[@]}" --json "$@" | grep -Eq '"payment_count": *"?[1-9]'; do
    kill -0 "$bench_pid" || return 1
    sleep 0.2
  done
}

# print_summary [REPORT] prints a JSON report without its per-second and per-class parts.
print_summary() { sed -E 's/,"(counters|per_class|per_second)":.*/}/' "$@"; }
