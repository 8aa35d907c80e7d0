"""A site recovers from one rebuild of its windows.

Promise:  P5, and the brief: stale readings must not cause work that makes more readings stale. docs/signals.md: a
          rebuild costs 0.12 us for each sample, once.
Trigger:  no fault. 4,000 sensors report 25 times a second, with `valid_for = '500ms'`. A minor rule has three 20 s
          windows that use a setting, and the site keeps up with it. One more sensor trips at criticality 15 in each
          frame. After 21 s, one UPDATE changes the setting.
          `failover`: the site has three replicas, and its leader is killed instead.
Expected: the rebuild takes about a second, and from 5 s on the trips commit again.
Got:      nearly no trip commits for over 20 s. A pass over the sensors takes longer than `valid_for`, so the leader
frees           each window as that of an expired sensor, and rebuilds it again at the next sample.
Control:  `valid_for` is 5 s, so each window is rebuilt once.
"""

import contextlib
import threading
import time
import warnings

import support
from harness import Case, PromiseBroken, run_case

SENSOR_COUNT = 4000
FRAMES_PER_SECOND = 25
CHANGE_SECOND = 21
RECOVERY_SECONDS = 5
END_SECOND = CHANGE_SECOND + 12
WINDOW = "window_slope(NEW.{} * (SELECT gain FROM setting WHERE site = NEW.site AND id = 0), '20s')"
SCHEMA = """
CREATE TABLE phasor (site integer, id integer, hz float8, kv float8, mw float8, sampled_at timestamptz,
    PRIMARY KEY (site, id)) WITH (site_column = site, time_column = sampled_at, valid_for = '{valid_for}');
CREATE TABLE setting (site integer, id integer, gain float8, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE command (site integer, frame integer, PRIMARY KEY (site, frame)) WITH (site_column = site);
CREATE PROCEDURE trip(p_frame integer) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, p_frame); END $$;
CREATE PROCEDURE note_trend() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE RULE underfrequency AS ON UPDATE TO phasor WHERE window_avg(NEW.hz, '100ms') < 49 DO ALSO SELECT
    trigger_transaction(trip(NEW.mw::integer), criticality => 15, deadline => '300ms', repeat => '1ms');
CREATE RULE trend AS ON UPDATE TO phasor WHERE {windows} > 1000000
    DO ALSO SELECT trigger_transaction(note_trend(), criticality => 0, repeat => 'once');
"""


def check_recovery(case: Case) -> str:
    warnings.simplefilter("ignore")
    has_failover = "failover" in case.arguments
    cluster = case.start_cluster(site_count=1, replica_count=3 if has_failover else 1, settings=support.LONG_TIMEOUTS)
    client, feed, relay = (cluster.connect_client() for _ in range(3))
    windows = " + ".join(map(WINDOW.format, ("hz", "kv", "mw")))
    client.apply_definitions(SCHEMA.format(valid_for="5s" if case.is_control else "500ms", windows=windows))
    client.execute_sql("INSERT INTO setting VALUES (0, 0, 1)")

    def start_rebuild() -> None:
        if has_failover:
            cluster.kill_nodes(cluster.find_leader(0))
        else:
            client.execute_sql("UPDATE setting SET gain = 2")

    change = threading.Timer(CHANGE_SECOND, start_rebuild)
    change.start()
    start_time = time.monotonic()
    for frame in range(END_SECOND * FRAMES_PER_SECOND):
        time.sleep(max(0, start_time + frame / FRAMES_PER_SECOND - time.monotonic()))
        now = support.get_time()
        with contextlib.suppress(case.firmdb.PublishError):
            feed.queue_readings("phasor", [(0, sensor, 50.0, 400.0, 90.0, now) for sensor in range(SENSOR_COUNT)])
        with contextlib.suppress(case.firmdb.PublishError):
            relay.queue_readings("phasor", [(0, SENSOR_COUNT, 48.0, 400.0, float(frame), now)])
    change.join()
    for publisher in (feed, relay):
        with contextlib.suppress(case.firmdb.PublishError):
            publisher.flush_readings()
    time.sleep(1)
    counts = [0] * END_SECOND
    for _, frame in client.scan_table("command"):
        counts[frame // FRAMES_PER_SECOND] += 1
    summary = (
        f"commits of {FRAMES_PER_SECOND} in each second, from 3 s before the rebuild: {counts[CHANGE_SECOND - 3 :]}"
    )
    assert sum(counts[CHANGE_SECOND - 4 : CHANGE_SECOND - 1]) >= 0.9 * 3 * FRAMES_PER_SECOND, counts
    later_counts = counts[CHANGE_SECOND + RECOVERY_SECONDS :]
    if sum(later_counts) < 0.5 * len(later_counts) * FRAMES_PER_SECOND:
        raise PromiseBroken(summary)
    return summary


run_case(check_recovery)
