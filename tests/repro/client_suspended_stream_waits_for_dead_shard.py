"""docs/shards.md: with a shard without a leader, "the stream reports silence and delivers the others' records".

Trigger:  the second shard is down. An open Python stream falls 16,384 records behind once, in a burst at the first
          shard, and then reads on. A trip commits at the first shard.
Expected: the stream delivers the burst and the trip.
Got:      it stops for as long as the other shard is down, and reports nothing further. The reader has replaced its
          subscription by a new one, which waits for every shard although it has every position.
Control:  the burst has 10,000 records.
"""

import time

from checkers.client_support import COMMAND_TABLE, read_records, start_sharded_cluster
from harness import Case, expect_equal, run_case

PROCEDURE = """
CREATE PROCEDURE add_commands(first_id int) LANGUAGE plpgsql AS $$ BEGIN
    FOR i IN first_id..first_id + 999 LOOP INSERT INTO command VALUES (0, 2 * i, 'log'); END LOOP;
END $$;
"""


def check_stream(case: Case) -> str:
    cluster = start_sharded_cluster(case, [2])
    writer, actuator = cluster.connect_client(), cluster.connect_client()
    writer.apply_definitions(COMMAND_TABLE + PROCEDURE)
    stream = actuator.follow_changes(cursor="bay", tables=["command"], raise_on_silence=False)
    cluster.kill_nodes((0, 1, 0))
    time.sleep(1)
    burst_count = 10_000 if case.is_control else 20_000
    for first_id in range(1, burst_count, 1000):
        writer.call_procedure("add_commands", [first_id], home_shard=0)
    time.sleep(2)
    record_count = len(read_records(stream, 3))
    writer.execute_sql("INSERT INTO command VALUES (0, 0, 'open')", home_shard=0)
    record_count += len(read_records(stream, 10))
    expect_equal("the count of delivered records", record_count, burst_count + 1)
    return f"all {record_count} records were delivered"


run_case(check_stream)
