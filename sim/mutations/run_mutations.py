#!/usr/bin/env python3
"""Plants each bug of this directory in a temporary copy of the tree and runs firmdb-sim on it.

Each TOML table replaces the text `old` in `file` by `new`; differences in whitespace are ignored.
The exit status is 0 only if every mutation applies and the simulator detects it.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

MUTATION_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = MUTATION_DIRECTORY.parent.parent


def load_mutations() -> dict[str, dict[str, str]]:
    mutations: dict[str, dict[str, str]] = {}
    for path in sorted(MUTATION_DIRECTORY.glob("*.toml")):
        mutations |= tomllib.loads(path.read_text())
    return mutations


def apply_mutation(source: str, mutation: dict[str, str]) -> str | None:
    """Returns None unless `old` occurs exactly once in `source`."""
    pattern = r"\s+".join(re.escape(word) for word in mutation["old"].split())
    mutated_source, match_count = re.subn(pattern, lambda _: mutation["new"], source)
    return mutated_source if match_count == 1 else None


def run_build_step(*command: str | Path) -> None:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)


def build_simulator(build_directory: Path, job_count: int) -> Path:
    run_build_step("cmake", "--build", build_directory, f"-j{job_count}", "--target", "firmdb-sim")
    return build_directory / "bin" / "firmdb-sim"


def find_violation(simulator: Path, seeds: str, job_count: int) -> tuple[str, str] | None:
    """Returns the first failing seed and the name of its failed check."""
    command = [str(simulator), "--seeds", seeds, "--jobs", str(job_count)]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    match = re.search(r"^seed (\d+): (\S+):", output, re.MULTILINE)
    return (match[1], match[2]) if match else None


def run_mutations(
    mutations: dict[str, dict[str, str]], directory: Path, seeds: str, job_count: int
) -> int:
    """Prints one table row for each mutation and returns the number detected."""
    tree, build_directory = directory / "tree", directory / "build"
    shutil.copytree(SOURCE_DIRECTORY, tree, ignore=shutil.ignore_patterns(".*", "build", "build-*"))
    os.environ |= {"CCACHE_BASEDIR": str(directory), "CCACHE_NOHASHDIR": "1"}
    run_build_step("cmake", "-S", tree, "-B", build_directory, "-DFIRMDB_BUILD_TESTS=OFF")
    original_simulator = Path(shutil.copy(build_simulator(build_directory, job_count), directory))

    detected_count = 0
    for name, mutation in mutations.items():
        path = tree / mutation["file"]
        source = path.read_text()
        mutated_source = apply_mutation(source, mutation)
        if mutated_source is None:
            print(f"| `{name}` | does not apply to {mutation['file']} | |", flush=True)
            continue
        path.write_text(mutated_source)
        violation = find_violation(build_simulator(build_directory, job_count), seeds, job_count)
        path.write_text(source)
        if violation is None:
            print(f"| `{name}` | not detected | |", flush=True)
        elif find_violation(original_simulator, violation[0], 1):
            print(f"| `{name}` | seed {violation[0]} also fails without it | |", flush=True)
        else:
            print(f"| `{name}` | {violation[0]} | `{violation[1]}` |", flush=True)
            detected_count += 1
    return detected_count


def main() -> int:
    mutations = load_mutations()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to run (default: all)")
    parser.add_argument("--seeds", default="1..20000", help="FIRST..LAST (default: %(default)s)")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")
    selected = {name: mutations[name] for name in arguments.names or mutations}
    with tempfile.TemporaryDirectory() as directory:
        detected_count = run_mutations(selected, Path(directory), arguments.seeds, arguments.jobs)
    print(f"{detected_count} of {len(selected)} mutations detected")
    return 0 if detected_count == len(selected) else 1


if __name__ == "__main__":
    sys.exit(main())
