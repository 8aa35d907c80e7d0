"""Runs the commands of docs/operations.md on the cluster under audit."""

import subprocess
import time
from pathlib import Path

_TIMEOUT_SECONDS = 60
_RETRY_INTERVAL_SECONDS = 0.2


def install_program(link: Path, program: Path) -> None:
    """Make each node that starts from now on run `program`."""
    new_link = link.with_suffix(".new")
    new_link.symlink_to(program)
    new_link.replace(link)


def run_until_success(program: Path, cluster_file: Path, *arguments: str) -> str:
    """Repeat a command that a fault may interrupt, and return its standard output.

    Raises RuntimeError if it crashes or still fails after _TIMEOUT_SECONDS, and
    subprocess.TimeoutExpired if one attempt takes that long.
    """
    command = [str(program), *arguments, "--cluster", str(cluster_file)]
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while True:
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=_TIMEOUT_SECONDS, check=False
        )
        if result.returncode == 0:
            return result.stdout
        failure = (
            f"`{' '.join(arguments)}` exited with {result.returncode}: {result.stderr.strip()}"
        )
        if result.returncode < 0 or time.monotonic() > deadline:
            raise RuntimeError(failure)
        print(f"  repeating after: {failure}", flush=True)
        time.sleep(_RETRY_INTERVAL_SECONDS)
