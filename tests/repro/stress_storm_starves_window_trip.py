"""A critical rule with a window commits during a storm of minor rules on its table, as one with a threshold does.

Promise:  P5, and docs/overload.md: in a backlog, the readings that fire the most critical rules overtake.
Trigger:  no fault. Each sample of a feed of 25 frames a second matches 50 rules of criticality 1 to 3. The feed grows
in           steps from 3,000 to 9,000 sensors. Another client publishes two sensors that trip in each frame, at
criticality           15 and with a 100 ms deadline: one on a threshold, and one on a 100 ms average.
Expected: at a load at which 90% of the threshold's trips commit, so do at least half as many of the average's.
Got:      nearly all of the average's trips miss their deadline. Their samples have no rank, and wait behind the storm.
Control:  the rule with the window also names its sensor's key.
"""

import contextlib
import time

import support
from harness import Case, PromiseBroken, run_case

SENSOR_COUNTS = (3000, 4500, 6000, 7500, 9000)
MINOR_RULE_COUNT = 50
FRAMES_PER_SECOND = 25
FRAMES_PER_STEP = 75
SCHEMA = """
CREATE TABLE phasor (site integer, id integer, hz float8, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE command (site integer, kind text, frame integer, PRIMARY KEY (site, kind, frame))
    WITH (site_column = site);
CREATE PROCEDURE trip(p_kind text, p_frame integer) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO command VALUES (0, p_kind, p_frame);
END $$;
CREATE PROCEDURE check_line(p_id integer) LANGUAGE plpgsql AS $$ DECLARE total integer := 0; BEGIN
    FOR step IN 1..300 LOOP total := total + step; END LOOP;
END $$;
CREATE RULE underfrequency AS ON UPDATE TO phasor WHERE {key} window_avg(NEW.hz, '100ms') < 49 DO ALSO SELECT
    trigger_transaction(trip('window', NEW.mw::integer), criticality => 15, deadline => '100ms', repeat => '1ms');
CREATE RULE overfrequency AS ON UPDATE TO phasor WHERE NEW.hz > 51 DO ALSO SELECT
    trigger_transaction(trip('threshold', NEW.mw::integer), criticality => 15, deadline => '100ms', repeat => '1ms');
"""
MINOR_RULE = """CREATE RULE level_{index} AS ON UPDATE TO phasor WHERE NEW.mw > 5000 + {index} DO ALSO SELECT
    trigger_transaction(check_line(NEW.id), criticality => {criticality}, repeat => '1ms');"""


def check_trips(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client, feed, relay = (cluster.connect_client() for _ in range(3))
    rules = (MINOR_RULE.format(index=index, criticality=1 + index % 3) for index in range(MINOR_RULE_COUNT))
    client.apply_definitions(SCHEMA.format(key="NEW.site = 0 AND NEW.id = -1 AND" * case.is_control) + "".join(rules))
    counts = {}
    for step, sensor_count in enumerate(SENSOR_COUNTS):
        first_frame = step * FRAMES_PER_STEP
        start_time = time.monotonic()
        # The first frames only fill the window.
        for index in range(-5, FRAMES_PER_STEP):
            time.sleep(max(0, start_time + (index + 5) / FRAMES_PER_SECOND - time.monotonic()))
            now, frame = support.get_time(), float(first_frame + index if index >= 0 else -1)
            rows = [(0, sensor, 50.0, 9000.0, now) for sensor in range(sensor_count if index >= 0 else 0)]
            with contextlib.suppress(case.firmdb.PublishError):
                feed.queue_readings("phasor", rows)
            with contextlib.suppress(case.firmdb.PublishError):
                relay.queue_readings("phasor", [(0, -1, 48.0, frame, now), (0, -2, 52.0, frame, now)])
        for publisher in (feed, relay):
            with contextlib.suppress(case.firmdb.PublishError):
                publisher.flush_readings()
        time.sleep(1.5)
        counts[sensor_count] = client.execute_sql(
            "SELECT count(*) FILTER (WHERE kind = 'threshold'), count(*) FILTER (WHERE kind = 'window') "
            "FROM command WHERE frame >= $1",
            [first_frame],
            criticality=15,
        ).rows[0]
    summary = f"commits of {FRAMES_PER_STEP} by sensor count, as (threshold, window): {counts}"
    served_counts = [pair for pair in counts.values() if pair[0] >= 0.9 * FRAMES_PER_STEP]
    assert served_counts, summary
    if any(window_count < threshold_count / 2 for threshold_count, window_count in served_counts):
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)
