"""docs/signals.md, Windows: a window with over 4,096 samples is unknown, and is reported as `limit_exceeded`.

Trigger: no fault. An under-frequency rule resets once the frequency has been normal for a while:
`reset_when => window_min(NEW.hz, '5s') > 59.9`, on a feed of 1,000 samples a second. One of 60 frames a second
needs a window of 69 s. The frequency dips, is normal for 8 s, and dips again.
Expected: the second dip sheds too, or the rule reports its unknown window, or its DDL is rejected.
Got: the episode never ends, so the rule never acts again. No outcome and no warning says so.
Control: the window is 3 s long, so it has 3,000 samples.
"""

import time
from datetime import timedelta

from checkers.signals_support import get_time, list_outcomes
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE bus_frequency (site integer PRIMARY KEY, hz float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE load_relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE shed_block() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE load_relief SET shed_count = shed_count + 1 WHERE site = 0;
END $$;
CREATE RULE under_frequency AS ON UPDATE TO bus_frequency WHERE NEW.hz < 59.3
DO ALSO SELECT trigger_transaction(shed_block(), criticality => 15, reset_when => window_min(NEW.hz, '%s') > 59.9);
"""
SAMPLE_PERIOD = timedelta(milliseconds=1)


def check_second_dip(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA % ("3s" if case.is_control else "5s"))
    client.execute_sql("INSERT INTO load_relief VALUES (0, 0)")
    sampled_at = get_time()

    def publish_samples(hz: float, duration_seconds: float) -> None:
        nonlocal sampled_at
        end_time = sampled_at + timedelta(seconds=duration_seconds)
        while sampled_at < end_time:
            time.sleep(0.02)
            rows = []
            while sampled_at < min(get_time(), end_time):
                rows.append((0, hz, sampled_at))
                sampled_at += SAMPLE_PERIOD
            client.publish_readings("bus_frequency", rows)

    def get_shed_count() -> int:
        return client.execute_sql("SELECT shed_count FROM load_relief").rows[0][0]

    publish_samples(60.0, 6)
    publish_samples(59.0, 1)
    assert get_shed_count() == 1
    publish_samples(60.0, 8)
    publish_samples(59.0, 1)
    publish_samples(60.0, 0.5)
    outcomes = list_outcomes(client, "under_frequency")
    warnings = client.execute_sql("SELECT warning FROM firmdb_rule_warnings").rows
    summary = f"shed_count {get_shed_count()} after two dips; outcomes {outcomes}; warnings {warnings}"
    if get_shed_count() != 2 and not any(reason == "limit_exceeded" for _, reason, _ in outcomes):
        raise PromiseBroken(summary)
    return summary


run_case(check_second_dip)
