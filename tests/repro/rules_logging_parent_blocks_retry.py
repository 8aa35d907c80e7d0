"""A failed child runs while the overload lasts, also if the overload shrinks a little.

Trigger: the action logs the sample's number, and passes it to its child with the excess.
The child's site is cut off for one sample. Then the excess falls from 50 to 45 MW.
Expected: the child, or its contingency, acts once.
Got: the child is not retried, so nothing is shed.
Control: the excess stays at 50 MW.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw bigint, sample_number bigint, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE action_log (site integer, sample_number bigint, PRIMARY KEY (site, sample_number))
    WITH (site_column = site);
CREATE TABLE feeder (site integer PRIMARY KEY, shed_mw bigint, sample_number bigint) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw bigint, p_sample_number bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET shed_mw = shed_mw + p_mw, sample_number = p_sample_number WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line(p_mw bigint, p_sample_number bigint) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO action_log VALUES (0, p_sample_number);
    PERFORM trigger_transaction(shed_load(p_mw, p_sample_number), contingency => shed_load(p_mw, p_sample_number));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw - 1000, NEW.sample_number), deadline => '300ms');
"""


def check_retry(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (2, 0, NULL)")

    def publish_samples(mw: int, first_number: int, sample_count: int) -> None:
        for sample_number in range(first_number, first_number + sample_count):
            client.publish_readings("flow", [(0, mw, sample_number, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1050, 1, 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql("SELECT count(*) FROM action_log").rows == [(1,)], "the action should have committed"
    assert client.execute_sql("SELECT shed_mw FROM feeder").rows == [(0,)], "the child should have failed"
    publish_samples(1050 if case.is_control else 1045, 2, 15)
    shed_mw = client.execute_sql("SELECT shed_mw FROM feeder").rows[0][0]
    if shed_mw not in (45, 50):
        messages = {row[0] for row in client.execute_sql("SELECT message FROM firmdb_transactions WHERE site = 0").rows}
        raise PromiseBroken(f"{shed_mw} MW shed after 15 overloaded samples; messages: {messages}")
    return f"{shed_mw} MW shed"


run_case(check_retry)
