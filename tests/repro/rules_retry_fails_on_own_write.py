"""A repeated parent's own writes are dropped, its failed child is retried, and a committed
contingency takes effect.

Trigger: an action inserts an alarm row and triggers shedding at site 2, which is cut off for a moment.
Expected: after the repair, site 2 sheds once. The contingency does not commit, or its write is stored.
Got: each retry aborts with `duplicate_key` on the row that the first firing wrote, so site 2 never sheds. Each
retry's contingency is reported as `committed`, but its write is dropped.
Control: the INSERT has ON CONFLICT DO NOTHING.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE alarm (site integer PRIMARY KEY, raised_at timestamptz) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE shed_locally() LANGUAGE plpgsql AS $$ BEGIN CALL shed_load(0); END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
BEGIN INSERT INTO alarm VALUES (0, event_time()) {conflict_clause}; PERFORM trigger_transaction(shed_load(2)); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms', contingency => shed_locally());
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(conflict_clause="ON CONFLICT DO NOTHING" if case.is_control else ""))
    client.execute_sql("INSERT INTO relief VALUES (0, 0), (2, 0)")
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    for index in range(10):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)
        if index == 0:
            cluster.repair_links()
    [(commit_count,)] = client.execute_sql(
        "SELECT count(*) FROM firmdb_transactions WHERE procedure_name = 'shed_locally' AND status = 'committed'"
    ).rows
    expect_equal(
        f"(site, shed_count) after {commit_count} committed contingencies",
        client.execute_sql("SELECT * FROM relief").rows,
        [(0, commit_count), (2, 1)],
    )


run_case(check_retry)
