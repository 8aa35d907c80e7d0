#!/usr/bin/env bash
# Usage: [BUILD_DIR=build] audit/run.sh [--help | OPTION...]
# Audits a completed build. docs/promises.md says what is checked.
set -euo pipefail
audit_directory=$(realpath "$(dirname "$0")")
build_directory=$(realpath "${BUILD_DIR:-$audit_directory/../build}")
export PYTHONPATH=$audit_directory:$build_directory/python
exec /usr/bin/python3 -B -m firmdb_audit --server "$build_directory/bin/firmdb" "$@"
