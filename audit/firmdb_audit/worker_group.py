"""Runs workers in separate processes, so that no interpreter lock delays an answer."""

import ctypes
import faulthandler
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, Self, TypeAlias

from firmdb_audit.history import History

# A function of workers.py, followed by its arguments after `should_stop`.
Job: TypeAlias = tuple[Any, ...]

_TIMEOUT_SECONDS = 150
_STACK_DUMP_SECONDS = 0.5


class WorkerError(Exception):
    """A worker ended without records, or did not end. It has printed its own traceback."""


def _run_job(job: Job, stop_flag: Any, started: Any, sender: Connection) -> None:
    faulthandler.register(signal.SIGUSR1)
    parent_pid = os.getppid()
    started.wait(_TIMEOUT_SECONDS)
    function, *arguments = job
    sender.send(function(lambda: stop_flag.value or os.getppid() != parent_pid, *arguments))


def _format_job(job: Job) -> str:
    function, *arguments = job
    labels = (str(argument) for argument in arguments if isinstance(argument, int | str | tuple))
    return f"{function.__name__}({', '.join(labels)})"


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
    """Each worker has its own pipe, so killing one leaves no shared lock held."""

    def __init__(self, jobs: list[Job]) -> None:
        context = multiprocessing.get_context("spawn")
        self._stop_flag = context.RawValue(ctypes.c_bool, False)
        # Its shared memory is reused once it is unreferenced, when workers may still wait on it.
        self._started = context.Barrier(len(jobs) + 1)
        self._processes: dict[Connection, BaseProcess] = {}
        self._records: dict[Connection, History] = {}
        for job in jobs:
            receiver, sender = context.Pipe(duplex=False)
            arguments = (job, self._stop_flag, self._started, sender)
            process = context.Process(target=_run_job, name=_format_job(job), args=arguments)
            self._processes[receiver] = process
            with sender:
                process.start()
        self._started.wait(_TIMEOUT_SECONDS)

    def check_workers(self, timeout: float = 0) -> None:
        """Raise WorkerError if a worker has failed. Waits up to `timeout` for one to end."""
        running = self._list_running()
        ready = wait(running, timeout)
        for receiver in (receiver for receiver in running if receiver in ready):
            try:
                self._records[receiver] = receiver.recv()
            except EOFError:
                process = self._processes[receiver]
                process.join(_STACK_DUMP_SECONDS)
                raise WorkerError(f"{process.name} failed, exit code {process.exitcode}") from None

    def collect_records(self, history: History, timeout: float = _TIMEOUT_SECONDS) -> None:
        """Stop the workers and add their records to `history`, or raise WorkerError."""
        self._stop_flag.value = True
        deadline = time.monotonic() + timeout
        while running := self._list_running():
            if time.monotonic() >= deadline:
                names = ", ".join(self._dump_stack(receiver) for receiver in running)
                raise WorkerError(f"{names} did not stop within {timeout} s")
            self.check_workers(deadline - time.monotonic())
        for receiver in self._processes:
            history.add_records(self._records[receiver])

    def _list_running(self) -> list[Connection]:
        return [receiver for receiver in self._processes if receiver not in self._records]

    def _dump_stack(self, receiver: Connection) -> str:
        """Make a worker print its Python stacks, and return its name."""
        process = self._processes[receiver]
        assert process.pid is not None
        print(f"Stacks of {process.name}:", file=sys.stderr, flush=True)
        os.kill(process.pid, signal.SIGUSR1)
        time.sleep(_STACK_DUMP_SECONDS)
        return process.name

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes.values():
            process.kill()
        for receiver, process in self._processes.items():
            process.join()
            receiver.close()
