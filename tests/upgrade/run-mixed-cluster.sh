#!/usr/bin/env bash
# Usage: run-mixed-cluster.sh BUILD_DIRECTORY [UNITTEST_ARGUMENT...]
# Builds the previous release, unless $FIRMDB_RELEASE_BUILD names a build of it, and runs
# mixed_cluster_test.py. The source archive is a `git archive` of that commit without its tests,
# documents and optimization profile, so the test needs no git history.
set -euo pipefail
build_directory=$(realpath "$1")
shift
cd "$(dirname "$0")"

if [[ -z ${FIRMDB_RELEASE_BUILD:-} ]]; then
  release=58365e87
  source_directory=$build_directory/release-$release
  FIRMDB_RELEASE_BUILD=$source_directory/build
  mkdir -p "$source_directory"
  tar -xf "archives/source-$release.tar.xz" -C "$source_directory"
  # The script builds the source tree that contains it.
  cp -r ../../scripts "$source_directory"
  "$source_directory/scripts/build.sh" build 'firmdb firmdb_python' \
    -DFIRMDB_BUILD_TESTS=OFF -DFIRMDB_LTO=OFF
fi

export FIRMDB_RELEASE_BUILD FIRMDB_BUILD=$build_directory
PYTHONPATH=$build_directory/python exec /usr/bin/python3 -B -m unittest -v mixed_cluster_test "$@"
