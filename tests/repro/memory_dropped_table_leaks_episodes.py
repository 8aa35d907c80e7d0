"""DROP TABLE frees the open episodes of its rows.

Trigger:  each node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. A table of 40,000 sensors
          has 10 `once` rules, and each sensor exceeds their thresholds. The table is dropped and created again, up to
          12 times. The rows never use more than 6% of their limit.
Expected: DROP TABLE frees the memory, and every node stays up.
Got:      each round leaks about 110 MiB of replicated state, until the nodes exit with out_of_memory.
Control:  a normal sample of each sensor ends its episodes before the drop.
"""

import contextlib
from datetime import UTC, datetime

from harness import PromiseBroken, run_case, wait_until
from support import start_limited_site

MEMORY_BYTES = 1 << 30
ROUND_COUNT = 12
SENSOR_COUNT = 40_000
BATCH_ROW_COUNT = 400
PROCEDURE = "CREATE PROCEDURE report(line int) LANGUAGE plpgsql AS $$ BEGIN PERFORM 1; END $$"
SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10min');
""" + "".join(
    f"CREATE RULE level_{level} AS ON UPDATE TO flow WHERE NEW.mw > {level} "
    "DO ALSO SELECT trigger_transaction(report(NEW.id), repeat => 'once', deadline => '1s');"
    for level in range(10)
)


def publish_samples(case, cluster, client, megawatts):
    for first_id in range(0, SENSOR_COUNT, BATCH_ROW_COUNT):
        rows = [(0, first_id + n, megawatts, datetime.now(UTC)) for n in range(BATCH_ROW_COUNT)]
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("flow", rows)
        if cluster.get_exited_nodes():
            wait_until(lambda: len(cluster.get_exited_nodes()) == 3, 2)
            return


def check_nodes(case):
    cluster = start_limited_site(case, MEMORY_BYTES, settings="[replication]\nmin_election_timeout_ms = 300\n")
    client = cluster.connect_client()
    client.apply_definitions(PROCEDURE)
    for round_number in range(1, ROUND_COUNT + 1):
        client.apply_definitions("DROP TABLE IF EXISTS flow;" + SCHEMA)
        publish_samples(case, cluster, client, 1000.0)
        if case.is_control:
            publish_samples(case, cluster, client, -1.0)
        if exited := cluster.get_exited_nodes():
            last_line = cluster.read_log(next(iter(exited))).splitlines()[-1][:120]
            raise PromiseBroken(f"in round {round_number}, nodes exited: {exited}: {last_line}")


run_case(check_nodes)
