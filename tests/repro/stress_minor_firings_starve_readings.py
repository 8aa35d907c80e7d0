"""A storm of criticality-0 firings starves the readings, and the site collapses.

Trigger: one site takes 3,300 sensors at 5 Hz. The table has 30 threshold rules of criticality 0
(or as many as the first argument says), and for 10 s all sensors exceed the thresholds. There is no fault.
Expected: the site sheds those firings, but stores the readings and commits the criticality-15 trips of another
sensor.
Got: a firing is built and logged before it can be shed, and a poll's budget counts only the readings' bytes.
Leaders stall and are replaced one after the other, hardly a reading is acknowledged, and the trips are lost.
Control: the sensors stay below the thresholds.
A second argument makes each node share one CPU with that many busy processes.
"""

import contextlib
import os
import subprocess
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from harness import PromiseBroken, run_case, set_parent_death_signal

SENSOR_COUNT = 3300
SENSORS_PER_FEED = 110
PERIOD = 0.2
STORM_SECONDS = 10
SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw double precision, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE relay (site integer, id integer, amperes double precision, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE trip (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(relay_id integer) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (0,
    relay_id); END $$;
CREATE PROCEDURE check_line(line integer) LANGUAGE plpgsql AS $$ DECLARE flow_mw double precision; BEGIN
    SELECT mw INTO flow_mw FROM flow WHERE site = 0 AND id = line;
    IF flow_mw > 5000 THEN CALL open_breaker(-line); END IF;
END $$;
CREATE RULE overcurrent AS ON UPDATE TO relay WHERE NEW.amperes > 100 DO ALSO SELECT
    trigger_transaction(open_breaker(NEW.id), criticality => 15, deadline => '300ms', repeat => 'once');
"""
MINOR_RULE = """CREATE RULE level{0} AS ON UPDATE TO flow WHERE NEW.mw > {0} DO ALSO SELECT
    trigger_transaction(check_line(NEW.id), criticality => 0);"""


def limit_cpu_time(cluster, competitor_count):
    cpus = sorted(os.sched_getaffinity(0))
    for index, process in enumerate(cluster.processes.values()):
        cpu = str(cpus[(os.getpid() + index) % len(cpus)])
        subprocess.run(["taskset", "-apc", cpu, str(process.pid)], stdout=subprocess.DEVNULL, check=True)
        for _ in range(competitor_count):
            command = ["taskset", "-c", cpu, "sh", "-c", "while :; do :; done"]
            cluster.children.append(subprocess.Popen(command, preexec_fn=set_parent_death_signal))


def run_storm(case, draw_mw=lambda: 2000.0):
    rule_count = int(case.arguments[0]) if case.arguments else 30
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA + "".join(MINOR_RULE.format(900 + index) for index in range(rule_count)))
    feeds = {first_id: cluster.connect_client() for first_id in range(0, SENSOR_COUNT, SENSORS_PER_FEED)}
    if len(case.arguments) > 1:
        limit_cpu_time(cluster, int(case.arguments[1]))
    counts, start_time = Counter(), time.monotonic() + 1

    def run_feed(first_id):
        due_time = start_time + PERIOD * first_id / SENSOR_COUNT
        while due_time < start_time + STORM_SECONDS:
            time.sleep(max(0, due_time - time.monotonic()))
            now = datetime.now(UTC)
            values = [500.0 if case.is_control else draw_mw() for _ in range(SENSORS_PER_FEED)]
            try:
                result = feeds[first_id].publish_readings(
                    "flow", [(0, first_id + offset, mw, now) for offset, mw in enumerate(values)]
                )
            except case.firmdb.PublishError as error:
                result = error.result
            counts[first_id, "sent"] += SENSORS_PER_FEED
            counts[first_id, "accepted"] += result.accepted_count
            due_time = max(due_time + PERIOD, time.monotonic())

    threads = [threading.Thread(target=run_feed, args=(first_id,)) for first_id in feeds]
    for thread in threads:
        thread.start()
    time.sleep(1.5)
    fault_count = 0
    while time.monotonic() < start_time + STORM_SECONDS - 1:
        fault_count += 1
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("relay", [(0, fault_count, 900.0, datetime.now(UTC))])
        time.sleep(0.1)
    for thread in threads:
        thread.join()
    cluster.wait_until_healthy()
    trip_count = client.execute_sql("SELECT count(*) FROM trip", timeout=30, criticality=15).rows[0][0]
    accepted_share = sum(counts[key, "accepted"] for key in feeds) / sum(counts[key, "sent"] for key in feeds)
    summary = f"{accepted_share:.0%} of the readings accepted; {trip_count} of {fault_count} critical trips committed"
    if accepted_share < 0.5 or trip_count < fault_count / 2:
        raise PromiseBroken(summary)
    return summary


if __name__ == "__main__":
    run_case(run_storm)
