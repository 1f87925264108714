#!/usr/bin/env bash
# Runs retail, peak and bulk on a PostgreSQL ledger and on EscrowDB, with the same accounts, operations and delays
# between regions, and prints one table. It installs nothing. docs/comparison.md describes both systems' set-up.
#
#   [POSTGRES_BIN=DIRECTORY] [RATE=5000] [ACCOUNTS=100000] [DURATION=10s] [SEED=N] scripts/compare-postgres.sh
set -euo pipefail
cd "$(dirname "$0")/.."

find_postgres_directory() {
  local server
  if server=$(command -v postgres); then
    dirname "$(readlink -f "$server")"
  else
    printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1
  fi
}

postgres_directory=${POSTGRES_BIN:-$(find_postgres_directory)}
for program in go "$postgres_directory"/{postgres,initdb,pg_basebackup}; do
  if ! command -v "$program" >/dev/null; then
    echo "$program was not found. This script needs Linux, Go and the PostgreSQL server, version 14 or later." >&2
    echo "Install Debian's or conda-forge's package 'postgresql', or set POSTGRES_BIN to the directory of its programs." >&2
    exit 1
  fi
done

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
go build -o "$directory/" ./cmd/escrowdb ./cmd/postgresbench
flags=(--accounts "${ACCOUNTS:-100000}" --rate "${RATE:-5000}" --duration "${DURATION:-10s}" --seed "${SEED:-$RANDOM$RANDOM}")

# print_row SYSTEM COMMAND... runs one benchmark of $workload.
print_row() {
  local report field values=()
  report=$("${@:2}" --workload "$workload" "${flags[@]}" 2>"$directory/stderr") || { cat "$directory/stderr" >&2; exit 1; }
  for field in confirmed_per_second p50_ms p99_ms on_time_share cpu_us_per_payment unknown_count; do
    [[ $report =~ \"$field\":([-+.e0-9]+) ]]
    values+=("${BASH_REMATCH[1]}")
  done
  LC_ALL=C printf '%-8s %-34s %11.0f %8.1f %8.1f %8.4f %15.0f %8d\n' "$workload" "$1" "${values[@]}"
}

echo "$("$postgres_directory/postgres" --version), $(nproc) cores, ${flags[*]}"
printf '%-8s %-34s %11s %8s %8s %8s %15s %8s\n' WORKLOAD SYSTEM CONFIRMED/S 'P50 MS' 'P99 MS' 'ON TIME' 'CPU US/PAYMENT' UNKNOWN
for workload in retail peak bulk; do
  print_row "PostgreSQL, 3 copies in 3 regions" "$directory/postgresbench" --bin-dir "$postgres_directory"
  print_row "PostgreSQL, 3 copies in 1 region" "$directory/postgresbench" --bin-dir "$postgres_directory" --local-standbys
  print_row "EscrowDB, 15 copies in 5 regions" env ESCROWDB="$directory/escrowdb" scripts/bench-dev.sh
done
