"""docs/connectors.md: every command is accepted or reported. A `gap` report's `sequence` and `missed_count` name the
evicted changes.

Trigger:  a site has two shards, and an unrelated split table has 1,000 rows. The connector is stopped while its
          backlog is evicted.
Expected: each evicted command's `sequence` lies in a reported gap, and no published command's does.
Got:      commands have the first shard's numbers, but gaps have those of the merged stream. The gap omits 500 lost
          commands, and includes 500 that were published.
Control:  the split table is empty.
"""

import time

from checkers import client_support
from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

SETTINGS = "[engine]\ncursor_retention_bytes = 65536\nchange_retention_bytes = 65536\n"
COMMAND_COUNT = 10_000
BATCH_SIZE = 500
INSERT = "INSERT INTO breaker_command SELECT 0, breaker, true FROM unnest($1::int[]) AS breaker"


def check_gap(case: Case) -> None:
    cluster = client_support.ShardedCluster(case, [2], settings=SETTINGS)
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE + client_support.COMMAND_TABLE)
    support.start_broker(case, settings="max_queued_messages 100000\nset_tcp_nodelay true\n")
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    connector = support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)
    if not case.is_control:
        client.execute_sql("INSERT INTO command SELECT 0, id, '' FROM unnest($1::int[]) AS id", [list(range(1000))])
    client.execute_sql(INSERT, [[0]])
    support.require_condition(device.list_commands, "first command")
    time.sleep(0.5)

    connector.stop_process()
    for first_breaker in range(1, COMMAND_COUNT + 1, BATCH_SIZE):
        client.execute_sql(INSERT, [list(range(first_breaker, first_breaker + BATCH_SIZE))], timeout=30)
    connector.start_process()
    support.require_condition(device.list_reports, "gap report")
    assert wait_until(lambda: device.list_commands()[-1]["row"]["breaker"] == COMMAND_COUNT, 20)

    published = {int(command["sequence"]) for command in device.list_commands()}
    evicted = set(range(min(published), max(published))) - published
    reported = {
        int(report["sequence"]) + offset for report in device.list_reports() for offset in range(report["missed_count"])
    }
    if reported != evicted:
        raise PromiseBroken(
            f"{len(evicted - reported)} of {len(evicted)} evicted commands are in no gap, "
            f"and {len(reported & published)} published ones are in a gap"
        )


run_case(check_gap)
