#!/usr/bin/env bash
# Usage: test.sh BUILD_DIRECTORY [CTEST_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$1
shift

# Many tests start a cluster of processes, so one test runs for every two cores.
job_count=${JOBS:-$(($(scripts/count-jobs.sh) / 2 + 1))}
exec ctest --test-dir "$build_directory" --output-on-failure --no-tests=error --timeout 900 \
  --parallel "$job_count" "$@"
