"""A retried child neither trips a line by an expired reading, nor exceeds its parent's debit.

The selection of a retried call treats every number as an amount that grows with the debit.
`line` (default): the action debits the excess and trips the most loaded line, line 3. The child fails. Two
seconds later
line 3 is idle and line 5 is overloaded. 5 is "a number that has grown", so the child trips line 3 by the
expired reading.
`setpoint`: the action debits the excess, 50 MW, and passes the new output, 950 MW. At the retry the excess is
750 MW, and the
output 250 MW is "a smaller number". The child cuts 750 MW against a debit of 50 and a reserve of 100.
Control: the retry has the readings of the first sample.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw bigint, worst_line integer, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE reserve (site integer PRIMARY KEY, mw bigint CHECK (mw >= 0)) WITH (site_column = site);
CREATE TABLE breaker (site integer, line integer, is_open boolean, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE TABLE generator (site integer PRIMARY KEY, output_mw bigint) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = 2 AND line = p_line; END $$;
CREATE PROCEDURE set_output(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE generator SET output_mw = p_mw WHERE site = 2; END $$;
CREATE PROCEDURE relieve_corridor(p_mw bigint, p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE reserve SET mw = mw - p_mw WHERE site = 0;
    PERFORM trigger_transaction({child});
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_corridor(NEW.mw - 1000, NEW.worst_line), deadline => '300ms');
"""


def check_retry(case: Case) -> str:
    is_setpoint = case.arguments == ["setpoint"]
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(child="set_output(1000 - p_mw)" if is_setpoint else "trip_line(p_line)"))
    client.execute_sql("INSERT INTO reserve VALUES (0, 100)")
    client.execute_sql("INSERT INTO generator VALUES (2, 1000)")
    client.execute_sql("INSERT INTO breaker VALUES (2, 3, false), (2, 5, false)")

    def publish_samples(mw: int, line: int, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, line, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1050, 3, 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(1.5)
    assert client.execute_sql("SELECT mw FROM reserve").rows == [(50,)], "the action should have committed"
    assert client.execute_sql("SELECT line FROM breaker WHERE is_open").rows == [], "the child should have failed"
    assert client.execute_sql("SELECT output_mw FROM generator").rows == [(1000,)], "the child should have failed"
    mw, line = (1050, 3) if case.is_control else (1750 if is_setpoint else 1060, 5)
    publish_samples(mw, line, 5)
    open_lines = [row[0] for row in client.execute_sql("SELECT line FROM breaker WHERE is_open").rows]
    cut_mw = 1000 - client.execute_sql("SELECT output_mw FROM generator").rows[0][0]
    summary = f"open lines {open_lines} while line {line} is overloaded; {cut_mw} MW cut against a debit of 50"
    if cut_mw > 50 or set(open_lines) - {line}:
        raise PromiseBroken(summary)
    return summary


run_case(check_retry)
