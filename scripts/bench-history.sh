#!/usr/bin/env bash
# Measures one of the history features on a new dev cluster.
#
#   [ESCROWDB=bin/escrowdb] scripts/bench-history.sh entries   # pages of an account with 10 million entries, in one region
#   [RATE=60000] scripts/bench-history.sh feed                 # the change feed under the retail workload
#   [ACCOUNTS=2000000] scripts/bench-history.sh import
set -euo pipefail
cd "$(dirname "$0")/.."

mode=${1:?expected entries, feed or import}
escrowdb=${ESCROWDB:-bin/escrowdb}
directory=$(mktemp -d)
export ESCROWDB_ENDPOINTS=$directory/cluster/endpoints.json
dev_flags=()
if [ "$mode" = entries ]; then
  echo '{"regions": ["us"]}' >"$directory/topology.json"
  dev_flags=(--topology "$directory/topology.json")
fi
go test -c -o "$directory/e2e.test" ./internal/e2e

"$escrowdb" dev --data-dir "$directory/cluster" --base-port 0 "${dev_flags[@]}" >"$directory/dev.log" 2>&1 &
dev_pid=$!
trap 'kill "$dev_pid"; wait; rm -rf "$directory"' EXIT
until [ -f "$ESCROWDB_ENDPOINTS" ]; do
  kill -0 "$dev_pid" || { cat "$directory/dev.log" >&2; exit 1; }
  sleep 0.1
done

run_benchmark() { "$directory/e2e.test" -test.run '^$' -test.bench "$1" -test.benchtime 1x; }

case $mode in
entries) run_benchmark LongHistory ;;
feed)
  run_benchmark FollowFeed &
  follower_pid=$!
  "$escrowdb" bench --endpoints "$ESCROWDB_ENDPOINTS" --workload retail --accounts 500000 --rate "${RATE:-60000}" --duration 10s --json |
    sed -E 's/,"(counters|per_class|per_second)":.*/}/'
  wait "$follower_pid"
  ;;
import)
  awk -v count="${ACCOUNTS:-2000000}" 'BEGIN {
    split("us us us eu eu eu ap ap sa af", regions); print "id,currency,opening_balance"
    for (row = 0; row < count; row++) printf "%s.customer-%d,USD,%d\n", regions[1 + int(rand() * 10)], row, rand() * 500000
  }' >"$directory/accounts.csv"
  "$escrowdb" import --json "$directory/accounts.csv"
  ;;
*) echo "mode is $mode, expected entries, feed or import" >&2; exit 1 ;;
esac
