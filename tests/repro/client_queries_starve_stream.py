"""A client's queries of low criticality do not keep a committed trip from its stream.

Trigger: no fault. An actuator follows changes over a 20 Mbit/s link, and four of its threads repeat a report of
300 KB at criticality 1. Another client writes 200 rows of 1 KB once, and then a trip at criticality 15.
Expected: the trip arrives within a second.
Got: the burst moves the stream to priority 0, where nothing of it leaves, not even a heartbeat, until the reports stop.
Control: no burst.
"""

import subprocess
import threading
import time

from harness import Case, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 20\n"
SCHEMA = """
CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE trip (site int PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE add_items(first_id int, item_count int) LANGUAGE plpgsql AS $$ BEGIN
    FOR i IN first_id..first_id + item_count - 1 LOOP INSERT INTO item VALUES (1, i, repeat('x', 1000)); END LOOP;
END $$;
"""
MAX_WAIT_SECONDS = 10


def check_trip(case: Case) -> str:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK)
    # A client is at its home site's location, so this puts the link between it and its node.
    cluster.file.write_text(cluster.file.read_text().replace("location = 1", "location = 0"))
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    writer, client = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions(SCHEMA)
    writer.call_procedure("add_items", [0, 300])
    client.execute_sql("SELECT * FROM trip")
    changes = client.follow_changes(raise_on_silence=False)
    report_results: list[str] = []

    def repeat_report() -> None:
        while True:
            try:
                client.execute_sql("SELECT * FROM item WHERE site = 1 AND id < 300", criticality=1)
                report_results.append("committed")
            except case.firmdb.Error as error:
                report_results.append(error.reason)

    for _ in range(4):
        threading.Thread(target=repeat_report, daemon=True).start()
    time.sleep(2)
    if not case.is_control:
        writer.call_procedure("add_items", [1000, 200])
    time.sleep(0.5)
    writer.execute_sql("INSERT INTO trip VALUES (1)", criticality=15)
    commit_time, record_count = time.monotonic(), 0
    while (delay := time.monotonic() - commit_time) < MAX_WAIT_SECONDS:
        change = changes.read_record(0.1)
        record_count += change is not None
        if change is not None and change.table == "trip":
            break
    summary = (
        f"waited {delay:.2f} s for the trip; {record_count} records, is_live {changes.is_live}; "
        f"{report_results.count('committed')} of {len(report_results)} reports committed"
    )
    if delay > 3:
        raise PromiseBroken(summary)
    return summary


run_case(check_trip)
