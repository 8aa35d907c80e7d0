"""Six clients copy a sensor to a row of another site, while that sensor's rule trips. Sites are 40 ms apart."""

import contextlib
import signal
import threading
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any

from harness import Case, Cluster

WRITER_COUNT = 6
CLUSTER_FILE = """name = "repro"
[local]
sites = 3
replicas = 1
[network]
rtt_ms = [[0, 40, 40], [40, 0, 40], [40, 40, 0]]
[process]
pin_leaders = false
"""
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE setpoint (site integer, id integer, mw float8, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE copy_flow(p_line integer, p_id integer) LANGUAGE plpgsql AS $$
DECLARE line_mw float8;
BEGIN
    SELECT mw INTO line_mw FROM flow WHERE site = 0 AND line = p_line;
    UPDATE setpoint SET mw = line_mw WHERE site = 2 AND id = p_id;
END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE setpoint SET mw = mw + 1 WHERE site = 0 AND id = 0; END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(shed_load(){trip_options}); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_line(), criticality => 15, repeat => 'once');
"""


@contextlib.contextmanager
def start_writers(case: Case, trip_options: str = "") -> Iterator[tuple[Cluster, Any, threading.Event]]:
    """Yields the cluster, a client at site 0, and the event that stops the writers."""
    cluster = case.create_cluster(replica_count=1)
    cluster.file.write_text(CLUSTER_FILE)
    supervisor = cluster.spawn_command("up", "up")
    stop_event = threading.Event()

    def copy_flows(writer_id: int) -> None:
        writer = cluster.connect_client(site=1)
        while not stop_event.is_set():
            with contextlib.suppress(case.firmdb.Error):
                writer.call_procedure("copy_flow", (int(case.is_control), writer_id), criticality=15, timeout=0.5)

    def publish_other_sensor() -> None:
        publisher = cluster.connect_client()
        while not stop_event.wait(0.01):
            publisher.publish_readings("flow", [(0, 1, 100.0, datetime.now(UTC))])

    try:
        time.sleep(1)
        assert cluster.wait_until_healthy(20), cluster.get_roles()
        client = cluster.connect_client()
        client.apply_definitions(SCHEMA.format(trip_options=trip_options))
        client.execute_sql("INSERT INTO setpoint VALUES (0, 0, 0)")
        for writer_id in range(WRITER_COUNT):
            client.execute_sql("INSERT INTO setpoint VALUES (2, $1, 0)", (writer_id,))
        threading.Thread(target=publish_other_sensor, daemon=True).start()
        for writer_id in range(WRITER_COUNT):
            threading.Thread(target=copy_flows, args=(writer_id,), daemon=True).start()
        yield cluster, client, stop_event
    finally:
        supervisor.send_signal(signal.SIGINT)
        supervisor.wait(30)
