#!/usr/bin/env bash
# Runs `peak` on a new dev cluster that is confined to a few cores: 5 s at half of SUSTAINABLE_RATE, 10 s at MULTIPLE
# times that rate, and 7 s at half again. Prints one line per second and a summary. Needs Linux and jq.
#
#   [ESCROWDB=bin/escrowdb] [CLUSTER_CORES=0-2] [REPORT=report.json] scripts/overload.sh SUSTAINABLE_RATE [MULTIPLE [BENCH_FLAGS...]]
#
# MULTIPLE is 2 by default. The sustainable rate is the highest at which MULTIPLE 1 answers 99% of the payments of
# those 10 s by their deadline; unknown_attempt_count counts the others.
set -euo pipefail
# shellcheck source=scripts/lib.sh
source "$(dirname "$0")/lib.sh"

sustainable_rate=${1:?expected the sustainable rate in payments per second}
multiple=${2:-2}
surge_start=5 surge_seconds=10

start_cluster taskset -c "${CLUSTER_CORES:-0-2}"

status=0
"$escrowdb" bench --endpoints "$endpoints" --json --workload peak --accounts 100000 --duration 22s \
  --rate $((sustainable_rate / 2)) --surge-factor "$(jq -n "2 * $multiple")" --surge-start ${surge_start}s \
  --surge-duration ${surge_seconds}s --defer-retries --assume-healthy --exclusive "${@:3}" >"$report" || status=$?
jq -r --argjson start $surge_start --argjson stop $((surge_start + surge_seconds)) '
  def mebibytes: . / 1048576 | round;
  "second\toffered\tconfirmed\tlocal_p50_ms\tlocal_p99_ms",
  (.per_second[] | [.second, .payment_count, .confirmed_per_second, .local_p50_ms, .local_p99_ms] | map(round) | @tsv),
  ({
    surge_confirmed_per_second: (.per_second[$start + 1:$stop] | map(.confirmed_per_second) | add / length | round),
    local_p99_ms_before: (.per_second[1:$start - 1] | map(.local_p99_ms) | max),
    local_p99_ms_from_2s_after: (.per_second[$stop + 2:] | map(.local_p99_ms) | max),
    max_first_resident_mib: (.max_first_resident_bytes | mebibytes), max_last_resident_mib: (.max_last_resident_bytes | mebibytes),
    elections: (.counters.elections // 0), unknown_attempt_count, false_refusal_count, unknown_count, violation_count,
    generator_lag_p99_ms, seed
  } | tojson)' "$report"
exit "$status"
