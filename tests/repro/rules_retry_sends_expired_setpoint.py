"""A retried child does not get a setpoint that is computed from an expired reading which has changed since.

Trigger: the parent debits an excess of 50 MW and triggers set_output(output - excess) for an output of 900 MW. The
child fails because its site is cut off. Both readings expire. At the retry, the output is 600 and the excess 45.
Expected: the setpoint is 555, because the present debit is smaller than the committed one.
Got: the lower setpoint counts as a larger amount, so the child gets the committed 850 and raises the output by 250.
Control: the output stays at 900, and the setpoint is 855.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE plant (site integer PRIMARY KEY, output_mw float8, excess_mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE reserve (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE TABLE setpoint (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE PROCEDURE set_output(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE setpoint SET mw = p_mw WHERE site = 2; END $$;
CREATE PROCEDURE curtail(p_output float8, p_excess float8) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE reserve SET mw = mw - p_excess WHERE site = 0;
    PERFORM trigger_transaction(set_output(p_output - p_excess));
END $$;
CREATE RULE overload AS ON UPDATE TO plant WHERE NEW.excess_mw > 0
DO ALSO SELECT trigger_transaction(curtail(NEW.output_mw, NEW.excess_mw), deadline => '300ms');
"""


def check_setpoint(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO reserve VALUES (0, 1000)")
    client.execute_sql("INSERT INTO setpoint VALUES (2, 0)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    client.publish_readings("plant", [(0, 900.0, 50.0, datetime.now(UTC))])
    time.sleep(0.9)
    cluster.repair_links()
    time.sleep(1.5)
    assert client.execute_sql("SELECT mw FROM reserve").rows == [(950,)], "the parent should have committed"
    assert client.execute_sql("SELECT mw FROM setpoint").rows == [(0,)], "the child should have failed"
    output_mw = 900.0 if case.is_control else 600.0
    for _ in range(5):
        client.publish_readings("plant", [(0, output_mw, 45.0, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal("setpoint", client.execute_sql("SELECT mw FROM setpoint").rows[0][0], output_mw - 45)


run_case(check_setpoint)
