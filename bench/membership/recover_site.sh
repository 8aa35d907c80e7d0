#!/usr/bin/env bash
# Usage: recover_site.sh WORKLOAD [OPTION...]
# Runs the benchmark once with a `destroy` fault: docs/site-recovery.md#measurements. It takes a
# backup at $BACKUP_MS, erases site $SITE a second later, and recovers it after two more. The
# options go to `firmdb-bench run`, whose exit code this script has.
set -euo pipefail

backup_ms=${BACKUP_MS:-6000}
fault="kind = \"destroy\", sites = [${SITE:-0}], backup_at_ms = $backup_ms"
fault+=", at_ms = $((backup_ms + 1000)), duration_ms = 2000"
exec "${PROGRAMS:-build/bin}/firmdb-bench" run "$1" --runs=1 --set "faults=[{$fault}]" "${@:2}"
