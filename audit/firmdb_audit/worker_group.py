"""Runs workers in separate processes, so that no interpreter lock delays an answer."""

import ctypes
import multiprocessing
import os
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, Self, TypeAlias

from firmdb_audit.history import History

# A function of workers.py, followed by its arguments after `should_stop`.
Job: TypeAlias = tuple[Any, ...]

_TIMEOUT_SECONDS = 150
# The state of a worker process.
_stop_flag: Any = None


def _initialize_worker(stop_flag: Any, started: Any) -> None:
    global _stop_flag
    _stop_flag = stop_flag
    started.wait(_TIMEOUT_SECONDS)


def _run_job(function: Callable[..., History], *arguments: Any) -> History:
    parent_pid = os.getppid()
    return function(lambda: _stop_flag.value or os.getppid() != parent_pid, *arguments)


def call_with_module_path(
    directory: Path, function: Callable[..., History], *arguments: Any
) -> History:
    """Call `function` in a new process that searches `directory` for modules first."""
    sys.path.insert(0, str(directory))
    try:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            return executor.submit(function, *arguments).result()
    finally:
        del sys.path[0]


class WorkerGroup:
    def __init__(self, jobs: list[Job]) -> None:
        context = multiprocessing.get_context("spawn")
        self._stop_flag = context.RawValue(ctypes.c_bool, False)
        started = context.Barrier(len(jobs) + 1)
        self._pool = context.Pool(len(jobs), _initialize_worker, (self._stop_flag, started))
        self._results = [self._pool.apply_async(_run_job, job) for job in jobs]
        started.wait(_TIMEOUT_SECONDS)

    def collect_records(self, history: History) -> None:
        """Stop the workers and add their records to `history`. Re-raises a worker's exception."""
        self._stop_flag.value = True
        for result in self._results:
            history.add_records(result.get(_TIMEOUT_SECONDS))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._pool.terminate()
