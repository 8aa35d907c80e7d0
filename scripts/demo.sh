#!/usr/bin/env bash
# Usage: demo.sh [PROGRAM_DIRECTORY WORKLOAD_DIRECTORY]
# Runs the demo workload that fits this machine. It is installed as firmdb-demo, and the default
# directories are those of the installation. DEMO_SIZE (small, medium or large) overrides the choice.
# Exits with 0 unless the run has a safety violation (1) or does not complete (2).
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
report_file=$(mktemp)
trap 'rm -f "$report_file"' EXIT
exit_code=0
"$program_directory/firmdb-bench" run "$workload_directory/demo-$size.toml" --runs 1 \
  --report "$report_file" || exit_code=$?
((exit_code == 1)) || exit "$exit_code"

python3 - "$report_file" <<'EOF'
import json
import sys

with open(sys.argv[1]) as report:
    [run] = json.load(report)["runs"]
counts = run["violations"]["by_kind"]
late_count = counts.pop("timeliness") + counts.pop("lock_release")
if violated_kinds := [kind for kind, count in counts.items() if count > 0]:
    sys.exit(f"Safety violation: {', '.join(violated_kinds)}.")
if run["void_reasons"]:
    cause = f"the figures are void because {run['void_reasons'][0]}"
elif late_count > 0:
    cause = f"{late_count} answers or lock releases were late or missing"
else:
    names = [criterion["name"] for criterion in run["criteria"] if not criterion["met"]]
    cause = f"the run missed {', '.join(names)}"
print(f"No safety violation found, but {cause}; a busy or small machine can cause that.")
EOF
