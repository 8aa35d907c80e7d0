"""A criticality-15 trip with a 50 ms deadline commits during a burst of 10,000 criticality-0 firings.

Trigger: 1,000 sensors exceed 10 thresholds each, in one publication, or spread over 200 ms (`spread`). The relay's
sample follows.
Expected: the trip commits within 50 ms of its sample.
Got: its sample waits behind all earlier readings, whose firings and their tasks run first.
Control: the sensors stay below the thresholds.
"""

import threading
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

BURST_COUNT = 15
SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE relay (site integer, id integer, amperes float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE trip (site integer, id integer, delay interval, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE note (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_id integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO trip VALUES (0, p_id, now() - event_time()); END $$;
CREATE PROCEDURE add_note(p_id integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO note VALUES (0, p_id) ON CONFLICT DO NOTHING; END $$;
CREATE RULE overcurrent AS ON UPDATE TO relay WHERE NEW.amperes > 100
DO ALSO SELECT trigger_transaction(open_breaker(NEW.id), criticality => 15, repeat => 'once');
"""
MINOR_RULE = """CREATE RULE level{0} AS ON UPDATE TO flow WHERE NEW.mw > {0}
DO ALSO SELECT trigger_transaction(add_note(NEW.id * 1000 + {0}), criticality => 0, repeat => 'once');"""


def check_delay(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client, feed = cluster.connect_client(), cluster.connect_client()
    client.apply_definitions(SCHEMA + "".join(map(MINOR_RULE.format, range(900, 910))))
    part_count = 10 if case.arguments == ["spread"] else 1

    def publish_flows(mw: float, part_index: int, count: int) -> None:
        now = datetime.now(UTC)
        feed.publish_readings("flow", [(0, index, mw, now) for index in range(part_index, 1000, count)])

    for index in range(BURST_COUNT):
        publish_flows(0.0, 0, 1)
        client.publish_readings("relay", [(0, index, 0.0, datetime.now(UTC))])
        time.sleep(0.1)
        mw = 0.0 if case.is_control else 2000.0
        timers = [threading.Timer(0.02 * part, publish_flows, (mw, part, part_count)) for part in range(part_count)]
        for timer in timers:
            timer.start()
        time.sleep(0.02 * part_count - 0.015)
        client.publish_readings("relay", [(0, index, 900.0, datetime.now(UTC))])
        time.sleep(0.6)
    delays = sorted(round(row[0].total_seconds() * 1000) for row in client.execute_sql("SELECT delay FROM trip").rows)
    summary = f"{len(delays)} of {BURST_COUNT} trips started {delays} ms after their samples"
    if len(delays) < BURST_COUNT or delays[-2] > 50:
        raise PromiseBroken(summary)
    return summary


run_case(check_delay)
