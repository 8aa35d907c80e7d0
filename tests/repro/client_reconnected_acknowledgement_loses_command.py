"""docs/event-log.md: an actuator "misses none without being told". docs/shards.md: "Only the client that has received
a record can acknowledge it."

Trigger:  an actuator executes a command of the second shard, and loses its connection before the acknowledgement. It
          connects again, follows its cursor, and repeats the acknowledgement so that the command is not sent twice.
          Meanwhile a command has committed at the first shard. The actuator is restarted before it reads on.
Expected: the acknowledgement is refused, or it covers only the executed command.
Got:      it succeeds for the other command, which has the same number in the new subscription. That one is never
          delivered and no gap is reported, whereas the executed one is delivered again.
Control:  the table is not split.
"""

import contextlib
import time

from checkers.client_support import COMMAND_TABLE, read_records, start_sharded_cluster
from harness import Case, PromiseBroken, run_case

ROUND_COUNT = 10


def check_commands(case: Case) -> str:
    cluster = start_sharded_cluster(case, [2])
    writer = cluster.connect_client()
    writer.apply_definitions(
        COMMAND_TABLE.replace(", shard_column = id, shard_range_size = 1", "") if case.is_control else COMMAND_TABLE
    )

    @contextlib.contextmanager
    def follow_commands():
        with (
            cluster.connect_client() as client,
            client.follow_changes(cursor="bay", tables=["command"], raise_on_silence=False) as stream,
        ):
            yield stream

    lost_ids = []
    for round_index in range(ROUND_COUNT):
        # The first command alternates between the shards, because the order of arrival differs between runs.
        first_id, second_id = 2 * round_index + 1 - round_index % 2, 2 * round_index + round_index % 2
        with follow_commands() as stream:
            writer.execute_sql("INSERT INTO command VALUES (0, $1, 'open')", [first_id])
            executed_change = stream.read_record(10)
            assert executed_change.row[1] == first_id
        writer.execute_sql("INSERT INTO command VALUES (0, $1, 'open')", [second_id])
        with follow_commands() as stream:
            time.sleep(0.3)
            with contextlib.suppress(case.firmdb.InvalidRequestError):
                stream.acknowledge(executed_change)
        with follow_commands() as stream:
            changes = read_records(stream)
            if second_id not in [change.row[1] for change in changes]:
                lost_ids.append(second_id)
            if changes:
                stream.acknowledge(changes[-1])
    if lost_ids:
        raise PromiseBroken(f"the commands {lost_ids} of {ROUND_COUNT} were never delivered, and no gap was reported")
    return f"each of {ROUND_COUNT} commands was delivered"


run_case(check_commands)
