#!/usr/bin/env bash
# Usage: profile.sh BUILD_DIRECTORY
# Runs a demo storm on instrumented programs, and replaces cmake/profile.tar.xz with the profile.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$(realpath -m "$1")

scripts/build.sh "$build_directory" 'firmdb firmdb-bench' -DFIRMDB_BUILD_TESTS=OFF \
  -DFIRMDB_PROFILE=generate
rm -rf "$build_directory/raw"
LLVM_PROFILE_FILE="$build_directory/raw/%p.profraw" DEMO_SIZE=medium \
  scripts/demo.sh "$build_directory/bin" bench/workloads
# The storm trains no call of a client.
LLVM_PROFILE_FILE="$build_directory/raw/%p.profraw" \
  "$build_directory/bin/firmdb-bench" increments --rates 40000
# --sparse omits the functions that did not run, which would otherwise be optimized for size.
llvm-profdata-19 merge --sparse --output "$build_directory/firmdb.profdata" "$build_directory/raw"
tar --create --xz --owner 0 --group 0 --file cmake/profile.tar.xz -C "$build_directory" \
  firmdb.profdata
