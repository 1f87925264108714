#!/usr/bin/env bash
# Runs every fuzz test of the given packages, or of the whole repository, one after another.
#
#   [FUZZ_TIME=10s] scripts/fuzz.sh [PACKAGE...]
set -euo pipefail
cd "$(dirname "$0")/.."

for package in $(go list "${@:-./...}"); do
  for name in $(go test -list '^Fuzz' "$package" | grep '^Fuzz'); do
    echo "==> $package $name"
    go test -run '^$' -fuzz "^$name\$" -fuzztime "${FUZZ_TIME:-10s}" -fuzzminimizetime 20x "$package"
  done
done
