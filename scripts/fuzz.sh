#!/usr/bin/env bash
# Usage: fuzz.sh BUILD_DIRECTORY SECONDS
# Builds the fuzzers with ASan and UBSan and runs each for SECONDS. BUILD_DIRECTORY/runs/NAME/ keeps
# a fuzzer's corpus, log and failing inputs.
set -euo pipefail
cd "$(dirname "$0")/.."
export build_directory=$1 seconds=$2

run_fuzzer() {
  local name=$1 run_directory=$build_directory/runs/$1
  local arguments=(-max_total_time="$seconds" -timeout=60 -artifact_prefix="$run_directory/")
  [[ -f tests/fuzz/$name.dict ]] && arguments+=(-dict="tests/fuzz/$name.dict")
  arguments+=("$run_directory/corpus")
  [[ -d tests/fuzz/corpus/$name ]] && arguments+=("tests/fuzz/corpus/$name")
  mkdir -p "$run_directory/corpus"
  if ! "$build_directory/fuzz/${name}_fuzzer" "${arguments[@]}" &>"$run_directory/log"; then
    tail -n 60 "$run_directory/log"
    echo "$name: FAILED; see $run_directory/log"
    return 1
  fi
  echo "$name: $(tail -n 1 "$run_directory/log")"
}
export -f run_fuzzer

scripts/build.sh "$build_directory" fuzzers -DFIRMDB_FUZZ=ON -DFIRMDB_SANITIZERS=address,undefined
basename -s _fuzzer.cpp tests/fuzz/*_fuzzer.cpp |
  xargs -P "${JOBS:-$(scripts/count-jobs.sh 2048)}" -I NAME bash -c 'run_fuzzer NAME'
