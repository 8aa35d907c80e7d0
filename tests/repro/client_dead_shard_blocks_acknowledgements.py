"""docs/shards.md: with a shard without a leader, "the stream reports silence and delivers the others' records".

Trigger:  the second shard stops while an actuator executes one of its commands. The actuator is the loop of
          docs/event-log.md, and continues after a failed acknowledgement. Trips then commit at the first shard.
Expected: it executes and acknowledges them at once, as it does if the shard stops one command earlier.
Got:      every later acknowledgement includes the stopped shard, blocks for request_timeout and raises. So each trip
          waits 10 s longer than the previous one.
Control:  the shard stops after the acknowledgement.
"""

import threading
import time

from checkers.client_support import COMMAND_TABLE, start_sharded_cluster
from harness import Case, PromiseBroken, run_case, wait_until

TRIP_IDS = [2, 4, 6, 8]
# Allows the stopped shard's own acknowledgement to take the whole request_timeout of 10 s.
MAX_TOTAL_SECONDS = 15


def check_trips(case: Case) -> str:
    cluster = start_sharded_cluster(case, [2])
    writer, actuator = cluster.connect_client(), cluster.connect_client()
    writer.apply_definitions(COMMAND_TABLE)
    stream = actuator.follow_changes(cursor="bay", tables=["command"], raise_on_silence=False)
    writer.execute_sql("INSERT INTO command VALUES (0, 1, 'open')")
    first_change = stream.read_record(10)
    if case.is_control:
        stream.acknowledge(first_change)
    cluster.kill_nodes((0, 1, 0))
    time.sleep(1)
    execution_times, errors = [], []

    def run_actuator() -> None:
        change = first_change
        while True:
            try:
                stream.acknowledge(change)
            except case.firmdb.Error as error:
                errors.append(error)
            change = next(stream)
            execution_times.append(round(time.monotonic() - start_time, 1))

    start_time = time.monotonic()
    threading.Thread(target=run_actuator, daemon=True).start()
    for trip_id in TRIP_IDS:
        writer.execute_sql("INSERT INTO command VALUES (0, $1, 'open')", [trip_id], home_shard=0)
    wait_until(lambda: len(execution_times) == len(TRIP_IDS), 45)
    summary = f"{len(TRIP_IDS)} trips were executed after {execution_times} s, with {len(errors)} errors"
    if len(execution_times) < len(TRIP_IDS) or execution_times[-1] > MAX_TOTAL_SECONDS:
        raise PromiseBroken(f"{summary}: {errors[-1]!r}")
    return summary


run_case(check_trips)
