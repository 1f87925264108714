#!/usr/bin/env bash
# Runs `bench --check-deadlines` on a new five-region dev cluster during a schedule of faults, and prints the report's summary.
# It fails on a violation, on a clock alarm, and on a line of a node's log that is not JSON.
#
#   [ESCROWDB=bin/escrowdb] [REPORT=report.json] scripts/independent-check/bench-faults.sh SCHEDULE [BENCH_FLAGS...]
#
# SCHEDULE is majority, mixed, pauses or full_disk. Use pauses only with the SDK, since a paused node misses its own deadlines.
# full_disk needs Linux.
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/../lib.sh"

# apply_fault SECONDS ACTION... applies an action of `escrowdb fault`, and then sleeps for SECONDS.
apply_fault() {
  "$escrowdb" fault "${cluster[@]}" "${@:2}" >/dev/null
  sleep "$1"
}

# limit_file_size SECONDS NODE BYTES sets the soft file size limit of NODE, and then sleeps for SECONDS.
limit_file_size() {
  prlimit --pid "$(pgrep --parent "$dev_pid" --full -- "--name[ =]$2( |\$)")" --fsize="$3:"
  sleep "$1"
}

inject_majority() {
  for region in us eu; do
    apply_fault 0 kill "$region-1"
    apply_fault 5 kill "$region-2"
    apply_fault 0 start "$region-1"
    apply_fault 10 start "$region-2"
  done
}

inject_mixed() {
  apply_fault 2 kill us-1
  apply_fault 3 isolate ap
  apply_fault 1 start us-1
  apply_fault 2 kill ap-2
  apply_fault 0 heal
  apply_fault 2 start ap-2
  apply_fault 0 block us eu
  apply_fault 2 loss 5
  apply_fault 2 stop sa-3
  apply_fault 0 start sa-3
  apply_fault 2 heal
  apply_fault 0 kill eu-1
  apply_fault 5 kill eu-3
  apply_fault 0 start eu-1
  apply_fault 2 start eu-3
  apply_fault 4 partition us,eu sa,ap,af
  apply_fault 0 heal
}

inject_pauses() {
  apply_fault 2 pause us-1
  apply_fault 2 pause eu-2
  apply_fault 4 pause eu-3
  apply_fault 0 resume eu-2
  apply_fault 7 resume eu-3
  apply_fault 0 resume us-1
}

inject_full_disk() {
  limit_file_size 6 us-1 0
  limit_file_size 4 us-1 unlimited
  for index in 1 2 3; do limit_file_size 3 "eu-$index" 0; done
  for index in 1 2 3; do limit_file_size 1 "eu-$index" unlimited; done
}

schedule=${1:?missing SCHEDULE}
declare -F "inject_$schedule" >/dev/null || { echo "unknown SCHEDULE $schedule" >&2; exit 1; }

start_cluster
"$escrowdb" bench --endpoints "$endpoints" --json --check-deadlines --exclusive --workload peak --duration 35s "${@:2}" \
  >"$report" 2>"$directory/bench.log" &
bench_pid=$!
wait_for_load || { cat "$directory/bench.log" >&2; exit 1; }
sleep 2
"inject_$schedule"

status=0
wait "$bench_pid" || status=$?
bench_pid=
print_summary "$report"
((status == 0)) || tail -n 5 "$directory/bench.log" >&2
logs=("$directory"/cluster/*.log)
sed -En 's/.*"level":"(WARN|ERROR)","msg":("[^"]*").*/\1 \2/p' "${logs[@]}" | sort | uniq -c
grep -H '"msg":"alarm"' "${logs[@]}" || true
if grep -E '^[^{]|the wall clock is ahead' "${logs[@]}"; then status=1; fi
exit "$status"
