"""After a storm has ended, an idle site does not skip critical firings while it runs minor ones.

Trigger:  one burst of samples fires rules of criticality 12, and the site works it off. 0.4 s after the last one is
          acknowledged, 40 relays, one at a time, report a transient fault in one sample each, which fires two rules of
          criticality 12. 40 other sensors fire a rule of criticality 0.
Expected: all 120 firings commit.
Got:      most firings of the relays' second rule are refused with `overload`, and never run. Those of criticality 0
          commit.
Control:  the relays report after 2 s.
"""

import collections
import contextlib
import time
from datetime import UTC, datetime

from harness import PromiseBroken, run_case

STORM_SENSOR_COUNT = 10_000
STORM_RULE_COUNT = 32
RELAY_COUNT = 40
ROUND_COUNT = 4
TABLE = """CREATE TABLE {} (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');"""
SCHEMA = """
CREATE TABLE command (site int, kind text, id int, PRIMARY KEY (site, kind, id)) WITH (site_column = site);
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE send_command(p_kind text, p_id int) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (0, p_kind, p_id); END $$;
CREATE RULE trip AS ON UPDATE TO relay WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(send_command('trip', NEW.id), criticality => 12);
CREATE RULE shed AS ON UPDATE TO relay WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(send_command('shed', NEW.id), criticality => 12);
CREATE RULE note AS ON UPDATE TO meter WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(send_command('minor', NEW.id), criticality => 0);
"""
RULE = """CREATE RULE level_{0} AS ON UPDATE TO flow WHERE NEW.mw > {0}
DO ALSO SELECT trigger_transaction(check_line(), criticality => 12, repeat => 'once');"""


def check_commands(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    tables = "".join(map(TABLE.format, ("flow", "relay", "meter")))
    client.apply_definitions(tables + SCHEMA + "".join(map(RULE.format, range(STORM_RULE_COUNT))))

    def publish_samples(table, sensor_count, mw):
        now = datetime.now(UTC)
        return client.publish_readings(table, [(0, sensor, mw, now) for sensor in range(sensor_count)])

    for _ in range(ROUND_COUNT):
        with contextlib.suppress(case.firmdb.PublishError):
            publish_samples("flow", STORM_SENSOR_COUNT, 500.0)
        time.sleep(2 if case.is_control else 0.4)
        for sensor in range(RELAY_COUNT):
            for table in ("meter", "relay"):
                assert client.publish_readings(table, [(0, sensor, 500.0, datetime.now(UTC))]).accepted_count == 1
        time.sleep(0.1)
        for table in ("meter", "relay"):
            publish_samples(table, RELAY_COUNT, 0.0)
        time.sleep(1)
        counts = collections.Counter(kind for (kind,) in client.execute_sql("DELETE FROM command RETURNING kind").rows)
        if counts["minor"] > min(counts["trip"], counts["shed"]):
            raise PromiseBroken(f"commands of {RELAY_COUNT} sensors each: {dict(counts)}")
        publish_samples("flow", STORM_SENSOR_COUNT, 0.0)
        time.sleep(1.5)
    return dict(counts)


run_case(check_commands)
