"""A minor expiry rule with a very short repeat interval causes elections once a site's sensors fall silent.

Each of 3,400 silent sensors recurs every 10 ms. Critical trips of other sensors run meanwhile.
Control: the rule repeats every 5 s. The first expiries are over before the measurement starts.
"""

import re
import time
from datetime import UTC, datetime

from harness import Case, Cluster, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE state (site int, line int, code int, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE set_state(line_id int, new_code int) LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO state VALUES (0, line_id, new_code) ON CONFLICT (site, line) DO UPDATE SET code = excluded.code; END $$;
CREATE RULE silence AS ON DELETE TO flow WHERE OLD.line > 0
  DO ALSO SELECT trigger_transaction(set_state(OLD.line, 0), criticality => 1, repeat => '{}');
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
  DO ALSO SELECT trigger_transaction(set_state(NEW.line, 1), criticality => 15, deadline => '100ms', repeat => 'once');
"""
SENSOR_COUNT = 3400
TRIP_COUNT = 100
MAX_ELECTION_COUNT = 2


def get_term(cluster: Cluster) -> int:
    return max(map(int, re.findall(r"(?m)^0\.\d\s+\w+\s+(\d+)", cluster.run_command("status").stdout)))


def check_elections(case: Case) -> str:
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format("5s" if case.is_control else "1us"))
    now = datetime.now(UTC)
    client.publish_readings("flow", [(0, 1 + line, 1.0, now) for line in range(SENSOR_COUNT)])
    time.sleep(1.5)
    first_term = get_term(cluster)
    for index in range(TRIP_COUNT):
        client.publish_readings("flow", [(0, -1 - index, 1000.0, datetime.now(UTC))])
        time.sleep(0.08)
    election_count = get_term(cluster) - first_term
    client.apply_definitions("DROP RULE silence ON flow")
    time.sleep(1)
    trip_count = client.execute_sql("SELECT count(*) FROM state WHERE line < 0", criticality=15).rows[0][0]
    summary = f"{election_count} terms without a fault; {trip_count} of {TRIP_COUNT} critical trips"
    if election_count > MAX_ELECTION_COUNT or trip_count < TRIP_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(check_elections)
