"""A rule without a condition acts once on each overload, also if its action runs in the background. There is no fault.

Trigger: the action sums 2,000 rows, sheds 10 MW, and triggers a check at another site that finds nothing to do. The
sensor reports every 2 ms, so a probe may start while that child is still running. There are 10 overloads.
Expected: 10 sheddings.
Got: more. Such a probe loses its writes, and ends the episode.
Control: the action sums 100 rows.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

OVERLOAD_COUNT = 10
SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE consumer (site integer, id integer, kw integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE TABLE shedding (site integer, id text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE check_neighbor() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = 0 WHERE site = 2 AND shed_count < 0; END $$;
CREATE PROCEDURE relieve_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw > 1000 AND (SELECT sum(kw) FROM consumer WHERE site = 0) > 0 THEN
        INSERT INTO shedding VALUES (0, transaction_id());
        PERFORM trigger_transaction(check_neighbor(), coupling => 'sequential');
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw));
"""


def check_actions(case: Case) -> str:
    client = case.start_cluster(replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")
    for first_id in range(0, 100 if case.is_control else 2000, 100):
        client.execute_sql("INSERT INTO consumer VALUES " + ",".join(f"(0, {first_id + n}, 1)" for n in range(100)))
    for _ in range(OVERLOAD_COUNT):
        for _ in range(100):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.002)
        for _ in range(3):
            time.sleep(0.2)
            client.publish_readings("flow", [(0, 500.0, datetime.now(UTC))])
        time.sleep(0.2)
    shed_count = client.execute_sql("SELECT count(*) FROM shedding WHERE site = 0").rows[0][0]
    if shed_count > OVERLOAD_COUNT:
        raise PromiseBroken(f"{shed_count} sheddings in {OVERLOAD_COUNT} overloads")
    return f"{shed_count} sheddings"


run_case(check_actions)
