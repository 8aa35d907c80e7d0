"""After a short pause, a site without a backlog does not skip trips of criticality 15 while it runs minor firings.

Trigger:  a feed publishes 16,000 normal samples at a time, which match no rule. The site is paused for 0.5 s while it
          stores them,
          and the feed ends. 0.2 s after the pause, 40 relays report a transient fault in one sample each, which fires
          two rules of criticality 15. 40 other sensors fire a rule of criticality 0. There is no storm.
Expected: all 120 firings commit.
Got:      firings of the relays' second rule are refused with `overload`, and never run. Those of criticality 0 commit.
Control:  the site is not paused.
"""

import collections
import contextlib
import signal
import threading
import time
from datetime import UTC, datetime

from harness import PromiseBroken, run_case

SENSOR_COUNT, RELAY_COUNT, ROUND_COUNT = 16_000, 40, 25
TABLE = """CREATE TABLE {} (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');"""
SCHEMA = """
CREATE TABLE command (site int, kind text, id int, PRIMARY KEY (site, kind, id)) WITH (site_column = site);
CREATE PROCEDURE send_command(p_kind text, p_id int) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (0, p_kind, p_id); END $$;
CREATE RULE trip AS ON UPDATE TO relay WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(send_command('trip', NEW.id), criticality => 15);
CREATE RULE shed AS ON UPDATE TO relay WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(send_command('shed', NEW.id), criticality => 15);
CREATE RULE note AS ON UPDATE TO meter WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(send_command('minor', NEW.id), criticality => 0);
"""


def check_commands(case):
    replica_count = int(case.arguments[0]) if case.arguments else 1
    cluster = case.start_cluster(site_count=1, replica_count=replica_count)
    client, feed = cluster.connect_client(), cluster.connect_client()
    client.apply_definitions("".join(map(TABLE.format, ("flow", "relay", "meter"))) + SCHEMA)

    def publish_samples(publisher, table, sensors, mw):
        now = datetime.now(UTC)
        with contextlib.suppress(case.firmdb.PublishError):
            publisher.publish_readings(table, [(0, sensor, mw, now) for sensor in sensors])

    def publish_flows(stop_event):
        while not stop_event.is_set():
            publish_samples(feed, "flow", range(SENSOR_COUNT), 1.0)

    for round_index in range(ROUND_COUNT):
        stop_event = threading.Event()
        threading.Thread(target=publish_flows, args=(stop_event,), daemon=True).start()
        time.sleep(0.3)
        cluster.signal_nodes(signal.SIGCONT if case.is_control else signal.SIGSTOP, *cluster.nodes)
        stop_event.set()
        time.sleep(0.5)
        cluster.signal_nodes(signal.SIGCONT, *cluster.nodes)
        time.sleep(0.2)
        for first_id in range(0, RELAY_COUNT, 5):
            for table in ("meter", "relay"):
                publish_samples(client, table, range(first_id, first_id + 5), 500.0)
        for table in ("meter", "relay"):
            publish_samples(client, table, range(RELAY_COUNT), 0.0)
        time.sleep(0.7)
        counts = collections.Counter(kind for (kind,) in client.execute_sql("DELETE FROM command RETURNING kind").rows)
        if counts["minor"] == RELAY_COUNT > min(counts["trip"], counts["shed"]):
            messages = client.execute_sql(
                "SELECT message FROM firmdb_transactions WHERE status = 'refused' LIMIT 1"
            ).rows
            raise PromiseBroken(
                f"round {round_index}, commands of {RELAY_COUNT} sensors each: {dict(counts)}; {messages}"
            )
    return dict(counts)


run_case(check_commands)
