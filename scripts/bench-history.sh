#!/usr/bin/env bash
# Measures one of the history features on a new dev cluster.
#
#   [ESCROWDB=bin/escrowdb] scripts/bench-history.sh entries   # pages of an account with 10 million entries, in one region
#   scripts/bench-history.sh readers                           # deposits beside 1 and 64 readers of history, in one region
#   [RATE=60000] scripts/bench-history.sh feed                 # the change feed under the retail workload
#   [ACCOUNTS=2000000] scripts/bench-history.sh import
#   [HOLDS=2100000] [HOLD_REGIONS=3] [RATE=2000] scripts/bench-history.sh expiry   # transfers, per region, beside holds that expire together
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"
cd "$(dirname "$0")/.."

mode=${1:?expected entries, readers, feed, import or expiry}
export ESCROWDB_ENDPOINTS=$endpoints
if [ "$mode" = entries ] || [ "$mode" = readers ]; then
  echo '{"regions": ["us"]}' >"$directory/topology.json"
  dev_flags=(--topology "$directory/topology.json")
fi
go test -c -o "$directory/e2e.test" ./internal/testtools/e2e

start_cluster

run_benchmark() { "$directory/e2e.test" -test.run '^$' -test.bench "$1" -test.benchtime 1x; }

case $mode in
entries) run_benchmark LongHistory ;;
readers) run_benchmark HeavyReaders ;;
expiry)
  ESCROWDB_HOLD_COUNT=${HOLDS:-2100000} ESCROWDB_HOLD_REGION_COUNT=${HOLD_REGIONS:-3} ESCROWDB_TRANSFER_RATE=${RATE:-2000} run_benchmark MassExpiry
  ;;
feed)
  run_benchmark FollowFeed &
  follower_pid=$!
  "$escrowdb" bench --endpoints "$ESCROWDB_ENDPOINTS" --workload retail --accounts 500000 --rate "${RATE:-60000}" --duration 10s --json |
    print_summary
  wait "$follower_pid"
  ;;
import)
  awk -v count="${ACCOUNTS:-2000000}" 'BEGIN {
    split("us us us eu eu eu ap ap sa af", regions); print "id,currency,opening_balance"
    for (row = 0; row < count; row++) printf "%s.customer-%d,USD,%d\n", regions[1 + int(rand() * 10)], row, rand() * 500000
  }' >"$directory/accounts.csv"
  "$escrowdb" import --json "$directory/accounts.csv"
  ;;
*) echo "mode is $mode, expected entries, readers, feed, import or expiry" >&2; exit 1 ;;
esac
