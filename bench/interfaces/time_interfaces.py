#!/usr/bin/python3
"""Times each client interface on a new cluster of one site with three replicas.

Usage: time_interfaces.py BUILD_DIRECTORY. The cluster's data goes to $TMPDIR.
"""

import contextlib
import functools
import importlib
import itertools
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import psycopg

if TYPE_CHECKING:
    import firmdb

TABLE_ROW_COUNT = 60_000
READING_COUNT = 100_000
SELECT_ROWS = "SELECT * FROM timing_row WHERE site = 0 AND id < "


class Timing(NamedTuple):
    operation: str
    item_count: int
    seconds: float


def measure(operation: str, run: Callable[[int], int], *item_counts: int) -> Iterator[Timing]:
    """`run` handles the given number of items and returns how many succeeded."""
    for item_count in item_counts:
        durations = []
        for _ in range(200 if item_count == 1 else 3):
            start = time.perf_counter()
            handled_count = run(item_count)
            durations.append(time.perf_counter() - start)
            if handled_count != item_count:
                raise RuntimeError(f"{operation} handled {handled_count} of {item_count} items")
        yield Timing(operation, item_count, statistics.median(durations))


def count_items(items: Iterable[object]) -> int:
    return sum(1 for _ in items)


def time_gateway(cursor: psycopg.Cursor[Any]) -> Iterator[Timing]:
    row_ids = itertools.count()

    def execute_statement(statement: str, parameter: int) -> int:
        return cursor.execute(statement, [parameter]).rowcount

    def call_procedure(_: int) -> int:
        return int(cursor.execute("CALL timing_add(%s)", [0]).statusmessage == "CALL")

    def copy_lines(table: str, lines: Iterable[str]) -> int:
        with cursor.copy(f"COPY {table} FROM STDIN (FORMAT csv)") as copy:
            copy.write("".join(lines))
        return cursor.rowcount

    def load_rows(row_count: int) -> int:
        return copy_lines("timing_row", (f"0,{next(row_ids)},1,note\n" for _ in range(row_count)))

    def publish_readings(row_count: int) -> int:
        if row_count == 1:
            return execute_statement("INSERT INTO timing_reading VALUES (0, %s, 1.5, now())", 0)
        now = str(datetime.now(UTC))
        return copy_lines("timing_reading", (f"0,{key},1.5,{now}\n" for key in range(row_count)))

    def export_rows(_: int) -> int:
        with cursor.copy("COPY timing_row TO STDOUT") as copy:
            return count_items(copy)

    yield from measure("COPY FROM", load_rows, TABLE_ROW_COUNT // 3)
    yield from measure("call", call_procedure, 1)
    select_rows = functools.partial(execute_statement, SELECT_ROWS + "%s")
    yield from measure("select", select_rows, 1, 10_000)
    yield from measure("publish", publish_readings, 1, READING_COUNT)
    yield from measure("scan", export_rows, TABLE_ROW_COUNT)


def time_python(client: "firmdb.Client") -> Iterator[Timing]:
    def call_procedure(_: int) -> int:
        client.call_procedure("timing_add", [0])
        return 1

    def select_rows(row_count: int) -> int:
        return len(client.execute_sql(SELECT_ROWS + "$1", [row_count]).rows)

    def publish_readings(row_count: int) -> int:
        now = datetime.now(UTC)
        rows = ((0, key, 1.5, now) for key in range(row_count))
        return client.publish_readings("timing_reading", rows).accepted_count

    def scan_rows(_: int) -> int:
        return count_items(client.scan_table("timing_row"))

    def replay_changes(change_count: int) -> int:
        with client.follow_changes(start_sequence=0) as changes:
            return count_items(itertools.islice(changes, change_count))

    yield from measure("call", call_procedure, 1)
    yield from measure("select", select_rows, 1, 10_000)
    yield from measure("publish", publish_readings, 1, READING_COUNT)
    yield from measure("scan", scan_rows, TABLE_ROW_COUNT)
    yield from measure("changes", replay_changes, 1, 50_000)


def time_cpp(executable: Path, cluster_file: Path) -> Iterator[Timing]:
    for line in subprocess.check_output([executable, cluster_file], text=True).splitlines():
        operation, item_count, seconds = line.split(",")
        yield Timing(operation, int(item_count), float(seconds))


def print_table(results: dict[str, list[Timing]]) -> None:
    rows: dict[tuple[str, int], dict[str, str]] = {}
    for interface, timings in results.items():
        for operation, item_count, seconds in timings:
            cell = f"{seconds / item_count * 1e6:.{0 if item_count == 1 else 2}f}"
            rows.setdefault((operation, item_count), {})[interface] = cell
    print(f"| Operation | Items | {' | '.join(results)} |\n|---|{'--:|' * (len(results) + 1)}")
    for (operation, item_count), cells in rows.items():
        figures = " | ".join(cells.get(interface, "") for interface in results)
        print(f"| {operation} | {item_count:,} | {figures} |")
    print("\nMedian microseconds per item.")


@contextlib.contextmanager
def run_service(command: list[str], ready_prefix: str) -> Iterator[str]:
    """Yield the first output line that starts with `ready_prefix`."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield next(line for line in process.stdout or () if line.startswith(ready_prefix))
        finally:
            process.terminate()


def time_interfaces(build_directory: Path, directory: Path) -> None:
    sys.path.insert(0, str(build_directory / "python"))
    cluster_file = directory / "cluster.toml"

    def make_command(arguments: str) -> list[str]:
        return [str(build_directory / "bin/firmdb"), *arguments.split(), "-C", str(cluster_file)]

    up_command = make_command("up --sites 1 --first-port 0 --gateway-port 0 --dashboard-port 0")
    with (
        run_service(up_command, "Ready"),
        run_service(make_command("gateway --port 0"), "Listening on port") as gateway_line,
        psycopg.connect(
            host="127.0.0.1",
            port=gateway_line.split()[3].rstrip("."),
            user="admin",
            password=(directory / "credentials/admin.password").read_text().strip(),
            autocommit=True,
        ) as connection,
        importlib.import_module("firmdb").Client(cluster_file) as client,
    ):
        client.apply_definitions(Path(__file__).with_name("schema.sql").read_text())
        results = {"Gateway (psycopg, TLS)": list(time_gateway(connection.cursor()))}
        results["Python"] = list(time_python(client))
        results["C++"] = list(time_cpp(build_directory / "bin/firmdb-time-client", cluster_file))
        print_table(results)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        time_interfaces(Path(sys.argv[1]), Path(temporary_directory))
