#!/usr/bin/env bash
# Records each scenario of topology_record.py, checks the record, and shows that the rules can fail. Exits with 1 if any step fails.
# Usage: topology.sh NEW_DIRECTORY SEED [SCENARIO...]. It needs about 8 cores and 10 minutes.
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2,3s/^# //p' "$0" >&2; exit 2; }
mkdir "$1"
directory=$(realpath "$1") seed=$2
shift 2
[ $# -gt 0 ] || set -- regions split gateways
cd "$(dirname "$0")/../.."
readonly scripts=scripts/independent-check source_path=$PWD/internal/node/node.go

go build -o "$directory/escrowdb" ./cmd/escrowdb
# Payee slices need millions of accounts on a node with real memory, and a GOMEMLIMIT below the heap makes the collector run continuously.
# So this binary differs in one line: it assumes a memory of 1.6 MB, which limits the payee table.
sed 's/tuning.MemorySize = readMemorySize(.*/tuning.MemorySize = 1_600_000/' "$source_path" >"$directory/node.go.overlay"
echo "{\"Replace\": {\"$source_path\": \"$directory/node.go.overlay\"}}" >"$directory/overlay.json"
go build -overlay "$directory/overlay.json" -o "$directory/escrowdb-small" ./cmd/escrowdb

check_record() {
  local status=0
  nice -n 19 "$scripts/topology_mutations.py" "$1/record" >"$1.mutations" 2>&1 &
  nice -n 19 "$scripts/topology_check.py" "$1/record" >"$1.result" 2>&1 || status=1
  wait $! || status=1
  return "$status"
}

status=0 check_pids=()
for scenario in "$@"; do
  binary=$directory/escrowdb
  [ "$scenario" != gateways ] || binary=$directory/escrowdb-small
  if "$scripts/topology_record.py" "$binary" "$directory/$scenario" "$seed" "$scenario" >"$directory/$scenario.log" 2>&1; then
    check_record "$directory/$scenario" &
    check_pids+=($!)
  else
    status=1
    echo "The recording failed; see $directory/$scenario.log" | tee "$directory/$scenario.mutations" >"$directory/$scenario.result"
  fi
done
for pid in "${check_pids[@]}"; do wait "$pid" || status=1; done
tail -n +1 "$directory"/*.result "$directory"/*.mutations
echo "Finished in ${SECONDS}s with status $status."
exit "$status"
