#!/usr/bin/env bash
# Usage: create-archive.sh FIRMDB_EXECUTABLE PYTHON_PACKAGE_DIRECTORY ARCHIVE CHECKPOINT_LOG_BYTES
#            [WRITER_SCRIPT]
# Archives the data that a build writes, for upgrade_test.py and tests/migration. The Python package
# must be that build's. Needs Debian's libfaketime.
set -euo pipefail
executable=$1 package_directory=$2 archive=$3 checkpoint_log_bytes=$4
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# The logged timestamps must precede the clock of every machine that runs the test.
LD_PRELOAD=/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1 FAKETIME=-5y \
  FAKETIME_DONT_FAKE_MONOTONIC=1 PYTHONPATH=$package_directory PYTHONDONTWRITEBYTECODE=1 \
  /usr/bin/python3 "$(dirname "$0")/${5:-write_archive_data.py}" \
  "$executable" "$directory" "$checkpoint_log_bytes"

# data/emulation is a link into /proc, whose process id an unrelated process can have later.
tar -C "$directory" --exclude=logs --exclude=emulation --owner=0 --group=0 --sort=name \
  -cf - data backup observed.json | xz -9 >"$archive"
