"""A substitute with the key of a failed child starts.

Trigger: the check opens the first two available feeders, unless they are open. Feeder 1 opens. Feeder 2 fails, as its
site is cut off, and is then marked as unavailable. Each retry triggers only the substitute, feeder 3.
Expected: feeder 3 opens.
Got: feeder 3 never opens while the overload lasts.
Control: the retry also triggers feeder 1 again.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE plan (site integer, id integer, feeder_site integer, is_available boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE opened (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_feeder(p_site integer, p_id integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO opened VALUES (p_site, p_id); END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
DECLARE feeder record; feeder_rank integer := 0;
BEGIN
    FOR feeder IN SELECT id, feeder_site FROM plan WHERE site = 0 AND is_available ORDER BY id LIMIT 2 LOOP
        feeder_rank := feeder_rank + 1;
        IF {is_control} OR NOT EXISTS (SELECT 1 FROM opened WHERE site = 0 AND id = feeder.id) THEN
            PERFORM trigger_transaction(open_feeder(feeder.feeder_site, feeder.id),
                idempotency_key => feeder_rank::text);
        END IF;
    END LOOP;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms');
"""


def check_substitute(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(is_control=case.is_control))
    client.execute_sql("INSERT INTO plan VALUES (0, 1, 0, true), (0, 2, 2, true), (0, 3, 0, true)")
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    for index in range(10):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)
        if index == 2:
            client.execute_sql("UPDATE plan SET is_available = false WHERE site = 0 AND id = 2")
    expect_equal("open feeders", client.execute_sql("SELECT id FROM opened WHERE site = 0").rows, [(1,), (3,)])


run_case(check_substitute)
