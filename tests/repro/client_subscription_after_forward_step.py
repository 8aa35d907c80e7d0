"""A subscriber that subscribes and then reads the present rows loses a command after a forward clock step.

Trigger:  its home is site 0 and it follows site 1, whose clock steps forward by 1 s several times.
Expected: each confirmed command is in the rows or in the stream.
Got:      one is in neither, and no gap is reported.
Control:  the clock does not step.
"""

import contextlib
import time

from checkers.clock_offset import set_clock_offset
from harness import Case, PromiseBroken, run_case

STEP_COUNT = 15


def check_initial_read(case: Case) -> str:
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes((0, 0), (2, 0))
    cluster.start_nodes((1, 0), environment=set_clock_offset(cluster.root, 0))
    assert cluster.wait_until_healthy()
    subscriber, writer = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    command_id = 0

    def write_command() -> int:
        nonlocal command_id
        command_id += 1
        writer.execute_sql("INSERT INTO command VALUES (1, $1)", [command_id], timeout=10)
        return command_id

    for step_index in range(1, STEP_COUNT + 1):
        set_clock_offset(cluster.root, 0 if case.is_control else step_index)
        end_time = time.monotonic() + 2
        while time.monotonic() < end_time:
            with contextlib.suppress(case.firmdb.RefusedError, case.firmdb.AbortedError):
                confirmed_id = write_command()
                with subscriber.follow_changes(site=1, raise_on_silence=False) as changes:
                    query = "SELECT id FROM command WHERE site = 1 AND id = $1"
                    if subscriber.execute_sql(query, [confirmed_id], timeout=30).rows:
                        continue
                    time.sleep(1)
                    last_id = write_command()
                    if changes.read_record(5).row[1] == last_id:
                        raise PromiseBroken(
                            f"step {step_index}: command {confirmed_id} preceded the subscription, "
                            f"but is neither in the rows read after it nor in the stream, which began with {last_id}"
                        )
    return f"each of {command_id} commands was in the rows or in the stream"


run_case(check_initial_read)
