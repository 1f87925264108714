#!/usr/bin/env bash
# Compares the placement policies in the simulator, and redraws journal/rights.svg from the last seed.
#
#   scripts/compare-rights.sh SEED...
set -euo pipefail

[ $# -gt 0 ] || { echo "usage: $0 SEED..." >&2; exit 2; }
series_directory=$(mktemp -d)
trap 'rm -rf "$series_directory"' EXIT

for seed in "$@"; do
  go test ./internal/testtools/sim -v -timeout 0 -run TestComparePolicies -rights.seed "$seed" -rights.series "$series_directory" |
    grep on_time= | sort
done
scripts/plot-rights.py "$series_directory"/hot-{demand,threshold,even}.csv >journal/rights.svg
