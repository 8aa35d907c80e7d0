"""A critical expiry rule does not wait for the expiries of a minor table.

Promise:  P5, and docs/overload.md: the top class's expiry events are exempt from throttling.
Trigger:  no fault. The feed of 300,000 meters ends. Their table has an expiry rule of criticality 1. A relay's
heartbeat,           whose expiry rule has criticality 15 and a 50 ms deadline, expires 5 ms after the meters.
Expected: the relay's trip is decided within 70 ms of that expiry: its deadline, plus 20 ms.
Got:      it is up to seconds late, because all tables share one queue in the order of time. Its event time is
          when the site notices, so the outcome shows a commit within the deadline.
Control:  the heartbeat expires 5 ms before the meters.
"""

import time
from datetime import timedelta

import support
from harness import Case, PromiseBroken, run_case

METER_COUNT = 300_000
VALID_FOR = timedelta(seconds=8)
MAX_DELAY = timedelta(milliseconds=70)
SCHEMA = """
CREATE TABLE meter (site integer, id integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '8s');
CREATE TABLE heartbeat (site integer, id integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '8s');
CREATE TABLE command (site integer, id integer, event_at timestamptz, written_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE note_loss(p_id integer) LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE trip(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO command VALUES (0, p_id, event_time(), now());
END $$;
CREATE RULE meter_lost AS ON DELETE TO meter DO ALSO SELECT
    trigger_transaction(note_loss(OLD.id), criticality => 1, repeat => 'once');
CREATE RULE relay_lost AS ON DELETE TO heartbeat DO ALSO SELECT
    trigger_transaction(trip(OLD.id), criticality => 15, deadline => '50ms');
"""


def check_expiry(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    frame_time = support.get_time()
    for first_id in range(0, METER_COUNT, 5000):
        client.publish_readings("meter", [(0, first_id + index, frame_time) for index in range(5000)])
    heartbeat_time = frame_time + timedelta(milliseconds=-5 if case.is_control else 5)
    client.publish_readings("heartbeat", [(0, 0, heartbeat_time)])
    expires_at = heartbeat_time + VALID_FOR
    time.sleep((expires_at - support.get_time()).total_seconds() + 4)
    rows = client.execute_sql("SELECT event_at, written_at FROM command WHERE site = 0 AND id = 0", criticality=15).rows
    if not rows:
        raise PromiseBroken("the trip has not committed 4 s after the expiry")
    event_delay, write_delay = (moment - expires_at for moment in rows[0])
    summary = (
        f"after the expiry, its event came in {event_delay.total_seconds():.3f} s "
        f"and the trip in {write_delay.total_seconds():.3f} s"
    )
    if write_delay > MAX_DELAY:
        raise PromiseBroken(summary)
    return summary


run_case(check_expiry)
