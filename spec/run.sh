#!/usr/bin/env bash
# Runs the model checks of $CHECKS (default: checks.txt) whose "kind name" matches the regular
# expression $1 (default: all), at most $JOBS at a time. docs/model-checking.md describes them.
set -euo pipefail

spec_directory=$(cd "$(dirname "$0")" && pwd)
readonly spec_directory
readonly checks_file=${CHECKS:-checks.txt}
readonly memory_limit_mib=3000

# Prints "kind name model DEFINITION..." for each check.
list_checks() {
  awk -v pattern="$1" '
    $1 == "verify" { bounds = $0; sub(/^verify [^ ]+ /, "", bounds); selector = "" }
    $1 == "mutation" || $1 == "case" { selector = " " toupper($1) "=" $2 }
    /^[a-z]/ && ($1 " " $2) ~ pattern { print $1, $2, bounds selector }
  ' "$spec_directory/$checks_file"
}

# Succeeds if the verifier's output in the file $2 is what a check of kind $1 expects.
has_expected_result() {
  case $1 in
    verify) grep -q 'errors: 0$' "$2" && ! grep -qE 'not completed|too small|MEMLIM' "$2" ;;
    mutation) grep 'assertion violated' "$2" | grep -qvE 'is_case_search|invalid array index' ;;
    case) grep -q 'assertion violated.*is_case_search' "$2" ;;
    *) false ;;
  esac
}

run_check() {
  local kind=$1 name=$2 model=$3 optimization=-O0
  shift 3
  [[ $kind != verify ]] || optimization=-O2
  cp -r "$spec_directory" "$output_directory/$kind-$name"
  cd "$output_directory/$kind-$name"
  {
    spin "${@/#/-D}" -a "$model.pml" &&
      gcc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM="$memory_limit_mib" -o pan pan.c &&
      ./pan -n -w24
  } > output 2>&1 || true
  if ! has_expected_result "$kind" output; then
    printf 'FAILED %s %s (%s):\n%s\n' "$kind" "$name" "$*" "$(grep -v '^Depth=' output | head -n 20)"
    return 1
  fi
  printf 'ok %-8s %-34s %9s states\n' "$kind" "$name" "$(awk '/states, stored/ { print $1 }' output)"
  rm -r "$PWD"
}

checks=$(list_checks "${1:-.}" | sort --stable --key=1,1r)
if [[ -z $checks ]]; then
  echo "no check in $checks_file matches '$1'" >&2
  exit 2
fi
memory_job_count=$(awk -v limit="$memory_limit_mib" \
  '/^MemAvailable:/ { print int($2 / 2048 / limit) + 1 }' /proc/meminfo)
job_count=${JOBS:-$(($(nproc) < memory_job_count ? $(nproc) : memory_job_count))}
output_directory=$(mktemp -d -t firmdb-spec.XXXXXX)
export spec_directory output_directory memory_limit_mib
export -f run_check has_expected_result

if ! xargs -L 1 -P "$job_count" bash -c 'run_check "$@"' run_check <<< "$checks"; then
  echo "Model checks failed. The verifiers and their trails are in $output_directory." >&2
  exit 1
fi
rmdir "$output_directory"
echo "All $(wc -l <<< "$checks") model checks passed in $SECONDS s."
