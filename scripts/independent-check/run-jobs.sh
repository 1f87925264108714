#!/usr/bin/env bash
# Runs jobs of the independent check one after the other, and prints one line for each. It fails if any of them does.
#
#   [SEED=1] [FIRST_PORT=21000] [OLD_BINARY=...] run-jobs.sh ESCROWDB_BINARY NEW_DIRECTORY JOB...
#
# The jobs are mixed, catch-up, maintenance, cards, features, disasters, upgrade, long-partition, and operations-SCENARIO.
# Each needs about four cores and 330 ports from FIRST_PORT. It writes NEW_DIRECTORY/JOB.log, and keeps its directory only if it fails.
# disasters needs SeaweedFS's weed in PATH, and upgrade the previous release as OLD_BINARY.
set -euo pipefail
PATH=$(cd "$(dirname "$0")" && pwd):$PATH

# run_with_store COMMAND... appends the address of a new S3 server to COMMAND.
run_with_store() {
  local port=$FIRST_PORT flag flags=() directory=$job_directory.store
  export AWS_ACCESS_KEY_ID=check AWS_SECRET_ACCESS_KEY=check-secret AWS_EC2_METADATA_DISABLED=true WEED_MASTER_VOLUME_GROWTH_COPY_1=1
  for flag in master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port; do
    flags+=("-$flag=$((++port))")
  done
  mkdir "$directory"
  (cd "$directory" && exec weed server -dir . -ip=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=32 \
    -s3 -s3.port.iceberg=0 -s3.localSocket s3.sock -filer.localSocket filer.sock "${flags[@]}" >weed.log 2>&1) &
  # shellcheck disable=SC2064 # The process ID is that of now.
  trap "kill -KILL $!" EXIT
  curl -sSf -X PUT --retry 60 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://127.0.0.1:$port/archive"
  FIRST_PORT=$((port + 1)) "$@" "127.0.0.1:$port"
}

run_job() {
  case $1 in
    mixed | catch-up | maintenance) record.py "$binary" "$job_directory" "$SEED" 70 "$1" && check.py "$job_directory/record.json" ;;
    cards) cards.py "$binary" "$job_directory" "$SEED" 40 ;;
    features) features.py "$binary" "$job_directory" "$SEED" ;;
    disasters) run_with_store disasters.py "$binary" "$job_directory" ;;
    upgrade) upgrade.py "$OLD_BINARY" "$binary" "$job_directory" nodes loaded ;;
    long-partition) long_partition.py "$binary" "$job_directory" 600 ;;
    operations-*) operations.py "$binary" "$job_directory" "${1#operations-}" "$SEED" ;;
    *) echo "unknown job $1" && false ;;
  esac
}

[ $# -ge 3 ] || { sed -n '2,8s/^# \?//p' "$0" >&2 && exit 2; }
export SEED=${SEED:-1} FIRST_PORT=${FIRST_PORT:-21000}
binary=$(realpath "$1") directory=$(realpath -m "$2") status=0
mkdir "$directory"
for job in "${@:3}"; do
  job_directory=$directory/$job SECONDS=0
  if (run_job "$job") >"$job_directory.log" 2>&1; then
    rm -rf "$job_directory" "$job_directory.store"
    echo "passed $job in $SECONDS s"
  else
    status=1
    echo "FAILED $job in $SECONDS s: $(tail -n 1 "$job_directory.log" | cut -c 1-300)"
  fi
done
exit "$status"
