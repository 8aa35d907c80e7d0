#!/usr/bin/env bash
# Usage: build.sh BUILD_DIRECTORY 'TARGET...' [CMAKE_OPTION...]
# Configures and builds. CXX selects the compiler of a new directory, and JOBS the parallelism.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$1
read -ra targets <<<"$2"
shift 2

if [[ -z ${CXX:-} ]] && command -v clang++-19 >/dev/null; then
  export CXX=clang++-19
fi
cmake -S . -B "$build_directory" -G Ninja --log-level=WARNING -DFIRMDB_PRECOMPILE_HEADERS=ON "$@"
cmake --build "$build_directory" --target "${targets[@]}" \
  --parallel "${JOBS:-$(scripts/count-jobs.sh)}"
