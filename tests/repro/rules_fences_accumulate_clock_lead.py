"""Fences neither fail a scan or a backup, nor hide a change that the reader's subscription has delivered.

    rules_fences_accumulate_clock_lead.py [scan|backup|subscription|trip] [SENSOR_COUNT] [TRIP_DEADLINE]

Trigger:  no fault. Round trips are 20 to 30 ms. Each of 20 sensors fires a reset at site 2 about twice a second, and
          within 20 ms a trip with a deadline of 60 ms, which starts anyway and fences that reset.
Expected: every scan and backup of an unrelated table succeeds, and a client reads each change that it has received.
          With `trip`, the three-site trips of other sensors commit within their 160 ms.
Got:      each fence advances a clock to 200 ms above a proposal that already leads, so timestamps gain seconds on real
          time. A site rejects or ignores a client's timestamp that is above its clock and leads by over 204 ms.
          Proposals also differ by over 200 ms, so a trip needs a validation for which no time was reserved.
Control:  the trip follows the reset by 200 ms, so it raises no fence.
"""

import contextlib
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 20, 30], [20, 0, 30], [30, 30, 0]]\n"
LOAD_SECONDS = 8
SCHEMA = """
CREATE TABLE sensor (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site int, id int, is_closed boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE setpoint (site int PRIMARY KEY, version int) WITH (site_column = site);
CREATE PROCEDURE close_breakers(p_id int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_closed = true WHERE site = 0 AND id = p_id;
    UPDATE breaker SET is_closed = true WHERE site = 1 AND id = p_id; END $$;
CREATE PROCEDURE open_breaker(p_id int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_closed = false WHERE site = 0 AND id = p_id; END $$;
CREATE RULE reset AS ON UPDATE TO sensor WHERE NEW.mw < 900 DO ALSO SELECT
    trigger_transaction(close_breakers(NEW.id), site => 2, criticality => 3, deadline => '300ms', repeat => 'once');
CREATE RULE trip AS ON UPDATE TO sensor WHERE NEW.mw > 1000 DO ALSO SELECT
    trigger_transaction(open_breaker(NEW.id), criticality => 15, deadline => '60ms', repeat => 'once');
"""
RELAY_SCHEMA = """
CREATE TABLE relay (site int, id int, amperes float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE PROCEDURE shed_load(p_id int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE setpoint SET version = p_id WHERE site = 0;
    UPDATE setpoint SET version = p_id WHERE site = 1;
    UPDATE setpoint SET version = p_id WHERE site = 2; END $$;
CREATE RULE overcurrent AS ON UPDATE TO relay WHERE NEW.amperes > 0 DO ALSO SELECT
    trigger_transaction(shed_load(NEW.id), site => 1, criticality => 15, deadline => '{}', repeat => 'once');
"""


def check_reads(case: Case) -> str:
    mode = case.arguments[0] if case.arguments else "scan"
    sensor_count = int(case.arguments[1]) if len(case.arguments) > 1 else 20
    cluster = case.create_cluster(replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    client, reader = cluster.connect_client(), cluster.connect_client(2)
    client.apply_definitions(SCHEMA + RELAY_SCHEMA.format(case.arguments[2] if len(case.arguments) > 2 else "160ms"))
    breakers = ", ".join(f"({site}, {sensor}, true)" for site in (0, 1) for sensor in range(sensor_count))
    client.execute_sql(f"INSERT INTO breaker VALUES {breakers}", timeout=5)
    client.execute_sql("INSERT INTO setpoint VALUES (0, 0), (1, 0), (2, 0)", timeout=5)
    time.sleep(1)
    end_time = time.monotonic() + LOAD_SECONDS

    def publish_samples(sensor: int) -> None:
        while time.monotonic() < end_time:
            time.sleep(random.uniform(0.3, 0.5))
            for mw in (500.0, 1200.0):
                with contextlib.suppress(case.firmdb.PublishError):
                    client.publish_readings("sensor", [(0, sensor, mw, datetime.now(UTC))])
                time.sleep(0.2 if case.is_control else random.uniform(0, 0.02))

    def scan_table(_: int) -> str:
        try:
            list(client.scan_table("setpoint"))
        except case.firmdb.InvalidRequestError as error:
            return str(error)
        return "ok"

    def create_backup(index: int) -> str:
        result = cluster.run_command("backup", str(case.root / f"backup{index}"))
        return "ok" if result.returncode == 0 else result.stderr.strip()[-100:]

    def read_delivered_change(version: int) -> str:
        client.execute_sql(f"UPDATE setpoint SET version = {version} WHERE site = 0", timeout=2)
        while changes.read_record(5).table != "setpoint":
            pass
        rows = reader.execute_sql("SELECT version FROM setpoint WHERE site = 0", timeout=2).rows
        return "ok" if rows == [(version,)] else "a read lacks a delivered change"

    def fire_trip(relay: int) -> str:
        client.publish_readings("relay", [(0, relay, 1.0, datetime.now(UTC))])
        while (outcome := outcomes.read_record(5)).rule != "overcurrent":
            pass
        return "ok" if outcome.status == "committed" else f"{outcome.status}, {outcome.reason}"

    outcomes = cluster.connect_client(1).follow_outcomes()
    check = {"scan": scan_table, "backup": create_backup, "subscription": read_delivered_change, "trip": fire_trip}[
        mode
    ]
    changes, counts = reader.follow_changes(0), Counter()
    with ThreadPoolExecutor(sensor_count) as pool:
        feeds = [pool.submit(publish_samples, sensor) for sensor in range(sensor_count)]
        while time.monotonic() < end_time:
            counts[check(counts.total() + 1)] += 1
    for feed in feeds:
        feed.result()
    with client.follow_changes(0) as last_changes:
        client.execute_sql("UPDATE setpoint SET version = 0 WHERE site = 0", timeout=2)
        lead_seconds = last_changes.read_record(5).timestamp / 1e9 - time.time()
    summary = f"{dict(counts)}; timestamps lead real time by {lead_seconds:.1f} s"
    if set(counts) != {"ok"}:
        raise PromiseBroken(summary)
    return summary


run_case(check_reads)
