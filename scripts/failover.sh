#!/usr/bin/env bash
# Kills and pauses shard leaders of a new dev cluster under the peak workload. For each fault it prints the time until
# the shards confirm again through the SDK, and the latency of the local payments that touch no affected shard.
# It fails if a promise is broken, or a shard takes more than 500 ms.
#
#   [RATE=20000] [ACCOUNTS=100000] [SEED=1] scripts/failover.sh
set -euo pipefail
cd "$(dirname "$0")/.."

go test -tags faultsuite -count 1 -v -run TestMeasureFailover ./internal/testtools/faultsuite \
  -failover-rate "${RATE:-20000}" -failover-accounts "${ACCOUNTS:-100000}" -seed "${SEED:-1}"
