"""docs/event-log.md: an actuator resumes with the first record that it did not acknowledge, and "misses none without
being told". docs/python.md: a cursor update that raises OutcomeUnknownError has taken effect, or has not.

Trigger:  `drop_cursor` fails while the second shard is down. After the repair, `firmdb_cursors` still lists the cursor,
          with no missed records, so the operator keeps it and starts the actuator. With the argument `create`, it is
          the cursor's first subscription that fails instead, and the commands commit after the repair.
Expected: a listed cursor delivers both commands, or reports a gap.
Got:      one command and no gap. The shard that lacks the cursor creates it again, at the end of its stream.
Control:  the cursor is created before the failure, and is not dropped.
"""

import contextlib
import time

from checkers.client_support import COMMAND_TABLE, read_records, start_sharded_cluster
from harness import Case, expect_equal, run_case

COMMANDS = "INSERT INTO command VALUES (0, 0, 'open'), (0, 1, 'open')"


def check_cursor(case: Case) -> str:
    is_creation = "create" in case.arguments
    cluster = start_sharded_cluster(case, [2])
    client = cluster.connect_client(request_timeout=3)
    client.apply_definitions(COMMAND_TABLE)
    if case.is_control or not is_creation:
        client.follow_changes(cursor="bay").close()
    if not is_creation:
        client.execute_sql(COMMANDS)
    cluster.kill_nodes((0, 1, 0))
    time.sleep(1)
    with contextlib.suppress(case.firmdb.Error):
        if is_creation:
            client.follow_changes(cursor="bay").close()
        elif not case.is_control:
            client.drop_cursor("bay")
    cluster.start_nodes((0, 1, 0))
    assert cluster.wait_until_healthy()
    time.sleep(2)
    if is_creation:
        client.execute_sql(COMMANDS)
    if not client.execute_sql("SELECT name FROM firmdb_cursors").rows:
        assert not case.is_control
        return "no shard has the cursor"
    try:
        with cluster.connect_client().follow_changes(cursor="bay", raise_on_silence=False) as stream:
            expect_equal("the delivered commands", sorted(change.row[1] for change in read_records(stream, 3)), [0, 1])
    except case.firmdb.StreamGapError:
        assert not case.is_control
        return "the cursor reported a gap"
    return "both commands were delivered"


run_case(check_cursor)
