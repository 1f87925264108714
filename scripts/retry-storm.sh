#!/usr/bin/env bash
# Sends deposits from thousands of clients that retry without back-off to one node of a new dev cluster.
#
#   [ESCROWDB=bin/escrowdb] scripts/retry-storm.sh CLIENT_COUNT [json|grpc]
#
# `ulimit -Hn` must exceed CLIENT_COUNT. Each node gets two threads.
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"
cd "$(dirname "$0")/.."

client_count=${1:?expected CLIENT_COUNT}
go test -c -o "$directory/e2e.test" ./internal/testtools/e2e
start_cluster env GOMAXPROCS=2
ESCROWDB_ENDPOINTS=$endpoints ESCROWDB_CLIENT_COUNT=$client_count ESCROWDB_INTERFACE=${2:-json} \
  "$directory/e2e.test" -test.run '^$' -test.bench RetryStorm -test.benchtime 1x
