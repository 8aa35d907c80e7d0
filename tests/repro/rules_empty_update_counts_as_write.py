"""A firing that writes nothing starts no hold-off and satisfies no episode.

Trigger: the action is an UPDATE by primary key, and line 1 has no feeder row. Lines 1 and 2 share a hold-off.
Expected: line 1 changes no row, so line 2 sheds. Under a second rule without a hold-off, line 3 sheds at the first
sample after its row is inserted.
Got: the empty UPDATE counts as a write. Line 2 is held off, and line 3's rule does not run again.
Control: the UPDATE also has the condition `load_kw > 0`, so it reads the row.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE feeder (site integer, line integer, load_kw bigint NOT NULL, PRIMARY KEY (site, line))
    WITH (site_column = site);
CREATE PROCEDURE shed_load(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET load_kw = load_kw - 100 WHERE site = 0 AND line = p_line {condition}; END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.line IN (1, 2) AND NEW.mw > 1000 DO ALSO
SELECT trigger_transaction(shed_load(NEW.line), hold_off => '1min', hold_off_group => 'corridor', hold_off_site => 0);
CREATE RULE single_line AS ON UPDATE TO flow WHERE NEW.line = 3 AND NEW.mw > 1000 DO ALSO
SELECT trigger_transaction(shed_load(NEW.line));
"""


def check_shedding(case: Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(condition="AND load_kw > 0" if case.is_control else ""))

    def publish_overloads(*lines: int) -> None:
        for line in lines:
            client.publish_readings("flow", [(0, line, 1200.0, datetime.now(UTC))])
            time.sleep(0.3)

    client.execute_sql("INSERT INTO feeder VALUES (0, 2, 1000)")
    publish_overloads(1, 2, 3)
    client.execute_sql("INSERT INTO feeder VALUES (0, 3, 1000)")
    publish_overloads(2, 3, 2, 3)
    expect_equal("(line, load_kw)", client.execute_sql("SELECT line, load_kw FROM feeder").rows, [(2, 900), (3, 900)])


run_case(check_shedding)
