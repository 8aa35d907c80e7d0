"""A client calls a procedure while it reads a result of 2 MB over a link of 20 Mbit/s."""

import subprocess
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from harness import Case, PromiseBroken

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 20\n"
SCHEMA = """
CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder (site int PRIMARY KEY, shed_count int) WITH (site_column = site);
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '60s');
CREATE PROCEDURE shed_load(line_count int) LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 1 AND id < line_count) > 0 THEN
        UPDATE feeder SET shed_count = shed_count + 1 WHERE site = 1;
    END IF;
END $$;
"""


def check_calls(case: Case, sensor_count: int, line_count: int, read_criticality: int, call_criticality: int) -> str:
    """Each call sums `line_count` of the `sensor_count` readings."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK)
    # A client is at its home site's location, so this puts the link between it and its node.
    cluster.file.write_text(cluster.file.read_text().replace("location = 1", "location = 0"))
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    writer, client = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions(SCHEMA)
    writer.execute_sql("INSERT INTO feeder VALUES (1, 0)")
    for first in range(0, 2000, 1000):
        writer.execute_sql(
            f"DO $$ BEGIN FOR i IN {first}..{first + 999} LOOP "
            "INSERT INTO item VALUES (1, i, repeat('x', 1000)); END LOOP; END $$"
        )
    writer.publish_readings("flow", [(1, index, 5.0, datetime.now(UTC)) for index in range(sensor_count)])
    results: Counter[str] = Counter()

    def read_items() -> None:
        try:
            client.execute_sql("SELECT * FROM item WHERE site = 1", timeout=5, criticality=read_criticality)
        except case.firmdb.Error as error:
            print("the query failed:", error)

    for _ in range(3):
        reader = threading.Thread(target=read_items)
        reader.start()
        while reader.is_alive():
            time.sleep(0.1)
            try:
                client.call_procedure("shed_load", [line_count], timeout=0.3, criticality=call_criticality)
                results["committed"] += 1
            except case.firmdb.Error as error:
                results[type(error).__name__] += 1
    summary = f"{dict(results)}; commits in the table: {writer.execute_sql('SELECT shed_count FROM feeder').rows}"
    if results["OutcomeUnknownError"] > 0:
        raise PromiseBroken(summary)
    return summary
