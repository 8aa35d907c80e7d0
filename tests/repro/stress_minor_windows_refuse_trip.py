"""The windows of a minor rule do not take the memory that a critical trip needs.

Promise:  P5, and docs/overload.md: growth is refused lowest criticality first, and new sensors cannot take the top
          class's last percent.
Trigger:  no fault. row_memory_limit_bytes is 32 MiB, and durable rows use under 1% of it. A rule of criticality 0 in
          shadow mode has three 20 s slopes over 1,000 sensors that report 25 times a second. Its condition is never
true.
Expected: trips of criticality 15, which insert one short row, commit. The windows are cut short instead.
Got:      the windows grow to 100% of the limit. Trips abort with `limit_exceeded` for as long as the feed runs.
Control:  the windows are 1 s long.
"""

import collections
import contextlib
import time

import support
from harness import Case, PromiseBroken, run_case

SENSOR_COUNT = 1000
SAMPLES_PER_SECOND = 25
DURATION_SECONDS = 25
SCHEMA = """
CREATE TABLE phasor (site integer, id integer, hz float8, kv float8, mw float8, sampled_at timestamptz,
    PRIMARY KEY (site, id)) WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '60s');
CREATE TABLE command (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_id integer) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, p_id); END $$;
CREATE PROCEDURE note_trend() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT
    trigger_transaction(open_breaker(NEW.mw::integer), criticality => 15, deadline => '1s', repeat => '1ms');
CREATE RULE trend AS ON UPDATE TO phasor
    WHERE window_slope(NEW.hz, '{length}') + window_slope(NEW.kv, '{length}') + window_slope(NEW.mw, '{length}') > 1
    DO ALSO SELECT trigger_transaction(note_trend(), criticality => 0, repeat => 'once', shadow => true);
"""


def check_trips(case: Case) -> str:
    cluster = case.start_cluster(
        site_count=1, replica_count=1, settings="[engine]\nrow_memory_limit_bytes = 33554432\n"
    )
    client, feed = cluster.connect_client(), cluster.connect_client()
    client.apply_definitions(SCHEMA.format(length="1s" if case.is_control else "20s"))
    outcomes = client.follow_outcomes(raise_on_silence=False)
    start_time = time.monotonic()
    for index in range(DURATION_SECONDS * SAMPLES_PER_SECOND):
        time.sleep(max(0, start_time + index / SAMPLES_PER_SECOND - time.monotonic()))
        now = support.get_time()
        with contextlib.suppress(case.firmdb.PublishError):
            feed.queue_readings("phasor", [(0, sensor, 50.0, 400.0, 90.0, now) for sensor in range(SENSOR_COUNT)])
        if index % 5 == 0:
            client.publish_readings("flow", [(0, 0, 2000.0 + index, now)])
    metrics = support.get_metrics(cluster, (0, 0))
    results = collections.Counter()
    while (outcome := outcomes.read_record(1)) is not None:
        if outcome.rule == "overload":
            results["committed" if outcome.reason == "none" else outcome.reason] += 1
    usage = {name: int(metrics[f"firmdb_{name}_bytes"]) for name in ("row_memory", "window_memory", "history")}
    summary = f"trips: {dict(results)}; bytes: {usage}"
    if results["limit_exceeded"] > 0:
        raise PromiseBroken(summary)
    assert results.total() - results["deadline_missed"] >= 0.9 * DURATION_SECONDS * SAMPLES_PER_SECOND / 5, summary
    return summary


run_case(check_trips)
