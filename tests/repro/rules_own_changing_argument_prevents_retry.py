"""A failed child is retried while its overload lasts, also if its call has no key.

Trigger: a check sheds a different share of the excess at each of two feeders, without keys. The second feeder is
blocked for 1 s, and the excess changes before its release.
Expected: both feeders shed once.
Got: the second never does. Its call has a new default key, which does not start after the first feeder's write.
Control: the calls have keys.
"""

import time

from checkers.rules_support import Feed, query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE excess (site integer PRIMARY KEY, kw integer, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE feeder (site integer, id integer, reserve_kw integer CHECK (reserve_kw >= 0), shed_count integer,
    PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE shed_share(p_id integer, p_kw integer) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE feeder SET reserve_kw = reserve_kw - p_kw, shed_count = shed_count + 1 WHERE site = 0 AND id = p_id;
END $$;
CREATE PROCEDURE divide_excess(p_kw integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR feeder_id IN 1..2 LOOP PERFORM trigger_transaction(shed_share(feeder_id, p_kw * feeder_id / 3)%s); END LOOP;
END $$;
CREATE RULE overload AS ON UPDATE TO excess WHERE NEW.kw > 0 DO ALSO SELECT trigger_transaction(divide_excess(NEW.kw));
"""


def check_retry(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA % (", idempotency_key => feeder_id::text" if case.is_control else ""))
    client.execute_sql("INSERT INTO feeder VALUES (0, 1, 1000, 0), (0, 2, 0, 0)")
    feed = Feed(case, client, "excess", [(0, 300)])
    time.sleep(0.5)
    feed.rows = [(0, 330)]
    time.sleep(0.5)
    client.execute_sql("UPDATE feeder SET reserve_kw = 1000 WHERE site = 0 AND id = 2")
    time.sleep(1)
    expect_equal("shed counts", query_rows(case, client, "SELECT shed_count FROM feeder"), [(1,), (1,)])


run_case(check_retry)
