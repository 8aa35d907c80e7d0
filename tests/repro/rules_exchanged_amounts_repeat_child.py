"""No child acts twice in an episode, and a failed child is retried while the overload lasts.

Trigger: a check sheds 60 kW at the site with the largest load and 40 kW at the next. Site 2 is cut off at the first
sample, so only site 1 sheds. That makes site 2 the largest, so the retry exchanges the amounts.
Expected: each site sheds once.
Got: site 1 sheds twice, and site 2 never.
Control: site 1 stays the largest.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE area_load (site integer, area integer, kw bigint, sampled_at timestamptz, PRIMARY KEY (site, area))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE shedding (site integer, id text, kw bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer, p_kw bigint) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO shedding VALUES (p_site, transaction_id(), p_kw); END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
DECLARE candidate record; amount_kw bigint := 60;
BEGIN
    FOR candidate IN SELECT area FROM area_load WHERE site = 0 AND area IN (1, 2) ORDER BY kw DESC LOOP
        PERFORM trigger_transaction(shed_load(candidate.area, amount_kw), idempotency_key => candidate.area::text);
        amount_kw := 40;
    END LOOP;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms');
"""


def check_pairing(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)

    def publish_overload(first_area_kw: int) -> None:
        now = datetime.now(UTC)
        client.publish_readings("area_load", [(0, 1, first_area_kw, now), (0, 2, 480, now)])
        client.publish_readings("flow", [(0, 1200.0, now)])

    initial_kw = 900 if case.is_control else 500
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    publish_overload(initial_kw)
    time.sleep(1)
    cluster.repair_links()
    time.sleep(1)
    assert client.execute_sql("SELECT site, kw FROM shedding").rows == [(1, 60)], "site 1 did not shed alone"
    for _ in range(8):
        publish_overload(initial_kw - 60)
        time.sleep(0.3)
    expect_equal("sites that shed", client.execute_sql("SELECT site FROM shedding").rows, [(1,), (2,)])


run_case(check_pairing)
