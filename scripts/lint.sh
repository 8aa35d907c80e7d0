#!/usr/bin/env bash
# Usage: lint.sh BUILD_DIRECTORY
# Runs every linter on the files that git does not ignore, and fails if any of them does.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$(realpath -m "$1")
failed_tools=()

# Usage: check_files 'PATHSPEC...' [XARGS_OPTION...] COMMAND...
check_files() {
  local pathspecs
  read -ra pathspecs <<<"$1"
  shift
  echo "Linting: $*"
  git ls-files -z --cached --others --exclude-standard -- "${pathspecs[@]}" | xargs -0 "$@" ||
    failed_tools+=("$*")
}

# Debian 12 has no ruff package.
PATH=$PATH:$build_directory/ruff/bin
if ! command -v ruff >/dev/null; then
  if ! command -v micromamba >/dev/null; then
    echo "lint.sh needs ruff, or micromamba to install it, on PATH" >&2
    exit 1
  fi
  micromamba create --yes --quiet --prefix "$build_directory/ruff" --channel conda-forge ruff=0.16
fi
# Version 22 skips the declarations of system headers, so it is three times as fast as Debian's 19.
clang_tidy=$build_directory/clang-tidy/bin/clang-tidy
if [[ ! -x $clang_tidy ]] && ! micromamba create --yes --quiet --channel conda-forge \
  --prefix "$build_directory/clang-tidy" clang-tools=22.1 clang-22; then
  clang_tidy=clang-tidy-19
fi
# The target build.ninja only configures, which writes compile_commands.json.
scripts/build.sh "$build_directory" build.ninja -DFIRMDB_PRECOMPILE_HEADERS=OFF

check_files '*.cpp *.h' clang-format-19 --dry-run --Werror
check_files '*.py *.pyi' ruff format --check
check_files '*.py *.pyi' ruff check
check_files '*.py *.pyi :!tests' /usr/bin/python3 -m mypy
check_files '*.sh .ci/run packaging/postinst' shellcheck
check_files '*.cpp :!tests/packaging' -n 1 -P "${JOBS:-$(scripts/count-jobs.sh)}" \
  "$clang_tidy" --quiet --extra-arg=-fno-caret-diagnostics -p "$build_directory"
check_files 'tests/packaging/*.cpp' -I FILE "$clang_tidy" --quiet FILE -- -std=c++20 -Iinclude

if ((${#failed_tools[@]} > 0)); then
  printf 'FAILED: %s\n' "${failed_tools[@]}" >&2
  exit 1
fi
