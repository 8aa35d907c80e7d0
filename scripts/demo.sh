#!/usr/bin/env bash
# Usage: demo.sh [PROGRAM_DIRECTORY WORKLOAD_DIRECTORY]
# Runs the demo workload that fits this machine. It is installed as firmdb-demo, and the default
# directories are those of the installation. DEMO_SIZE (small, medium or large) overrides the choice.
set -euo pipefail
script_directory=$(dirname "$(readlink -f "$0")")
share_directory=$script_directory/../share/firmdb
program_directory=${1:-$script_directory}
workload_directory=${2:-$share_directory/workloads}

core_count=$(PATH=$script_directory:$share_directory:$PATH count-jobs.sh 512)
if [[ -n ${DEMO_SIZE:-} ]]; then
  size=$DEMO_SIZE
elif ((core_count >= 24)); then
  size=large
elif ((core_count >= 8)); then
  size=medium
else
  size=small
fi
echo "Running demo-$size.toml on $core_count usable cores"
exec "$program_directory/firmdb-bench" run "$workload_directory/demo-$size.toml" --runs 1
