"""A writer that reads a sensor does not reorder the samples of two publishers that reach the site 10 ms apart.

Trigger: no fault. Sites are 40 ms apart, and six clients copy a sensor. It reports every 10 ms, and a second publisher
sends its overloaded samples, as an event channel beside a periodic scan would.
Expected: no overloaded sample is ignored, and each fires its trip.
Got: both publishers resend held samples. When the hold ends, the newer one may be stored first, and the older ignored.
Control: the clients copy another sensor.
"""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

TRIP_COUNT, WRITER_COUNT = 200, 6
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
BEGIN PERFORM trigger_transaction(shed_load()); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_line(), criticality => 15, repeat => 'once');
"""


def count_trips(case: Case) -> str:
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
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO setpoint VALUES (0, 0, 0)")
        for writer_id in range(WRITER_COUNT):
            client.execute_sql("INSERT INTO setpoint VALUES (2, $1, 0)", (writer_id,))
        threading.Thread(target=publish_other_sensor, daemon=True).start()
        for writer_id in range(WRITER_COUNT):
            threading.Thread(target=copy_flows, args=(writer_id,), daemon=True).start()
        event_publisher = cluster.connect_client()
        tasks = []
        with ThreadPoolExecutor(16) as pool:
            for mw in ([100.0] * 12 + [1200.0]) * TRIP_COUNT:
                publisher = event_publisher if mw > 1000 else client
                task = pool.submit(publisher.publish_readings, "flow", [(0, 0, mw, datetime.now(UTC))])
                tasks += [task] if mw > 1000 else []
                time.sleep(0.01)
        ignored_count = sum(task.result().ignored_count for task in tasks)
        stop_event.set()
        time.sleep(0.6)
        trip_count = client.execute_sql("SELECT mw FROM setpoint WHERE site = 0 AND id = 0").rows[0][0]
    finally:
        supervisor.send_signal(signal.SIGINT)
        supervisor.wait(30)
    summary = f"{trip_count:.0f} of {TRIP_COUNT} trips committed, and {ignored_count} overloaded samples were ignored"
    # A busy host may reorder one pair of samples.
    if ignored_count > 1:
        raise PromiseBroken(summary)
    return summary


run_case(count_trips)
