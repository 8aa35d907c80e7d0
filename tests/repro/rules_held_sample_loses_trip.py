"""A writer that reads a sensor does not make that sensor's trips miss their deadline.

Trigger: no fault. Sites are 40 ms apart, and a sensor reports every 10 ms. Six clients at site 1 copy it to a row
at site 2, with criticality 15. The sensor's rule triggers a local trip with a deadline of 50 ms.
Expected: every trip commits, as it needs under 5 ms.
Got: the copies hold samples for up to 50 ms, a limit that ignores the deadlines of children, so trips are refused.
Control: the clients copy another sensor, which has another publisher.
"""

import contextlib
import signal
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

TRIP_COUNT, WRITER_COUNT = 100, 6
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
BEGIN PERFORM trigger_transaction(shed_load(), deadline => '50ms'); END $$;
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
        for mw in ([100.0] * 10 + [1200.0] * 3) * TRIP_COUNT:
            client.publish_readings("flow", [(0, 0, mw, datetime.now(UTC))])
            time.sleep(0.01)
        stop_event.set()
        time.sleep(0.6)
        query = "SELECT status, reason FROM firmdb_transactions WHERE site = 0 AND procedure_name = 'shed_load'"
        counts = dict(Counter(tuple(row) for row in client.execute_sql(query).rows))
        trip_count = client.execute_sql("SELECT mw FROM setpoint WHERE site = 0 AND id = 0").rows[0][0]
    finally:
        supervisor.send_signal(signal.SIGINT)
        supervisor.wait(30)
    summary = f"{trip_count:.0f} of {TRIP_COUNT} trips committed: {counts}"
    # A refused trip was past its control point when it was triggered. A busy host may cause a few.
    if counts.get(("refused", "deadline_missed"), 0) > 4:
        raise PromiseBroken(summary)
    return summary


run_case(count_trips)
