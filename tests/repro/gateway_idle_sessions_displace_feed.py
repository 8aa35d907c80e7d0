"""The brief: overload refuses the least critical work first. docs/sql.md: a new role has `max_criticality` 0.

Trigger:  a feed's role has only INSERT on a reading table, which a rule of criticality 15 watches. It publishes 50
          readings/s through the gateway. A reporting role with `max_criticality` 1 leaks idle sessions up to
          `--max-connections` (8 here, 256 by default).
Expected: as in release 58365e87, the excess login is refused, and the running feed's overload is tripped.
Got:      the gateway closes the busy feed for an idle session, and refuses its reconnection with 53300. The trip is
          missed.
Control:  the reporting role leaks half as many sessions.
"""

import contextlib
import time

import psycopg
from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

MAX_CONNECTION_COUNT = 8
SCHEMA = f"""{support.COMMAND_TABLE}
CREATE TABLE line (site integer, id integer, amps float8, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE PROCEDURE trip(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO breaker_command VALUES (0, p_id, true); END $$;
CREATE RULE overload AS ON UPDATE TO line WHERE NEW.amps > 1000
DO ALSO SELECT trigger_transaction(trip(NEW.id), criticality => 15);
CREATE ROLE feed PASSWORD 'first'; GRANT INSERT ON line TO feed;
CREATE ROLE report PASSWORD 'second'; ALTER ROLE report SET max_criticality = 1;
"""


def check_feed(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    dsn = cluster.start_gateway("--max-connections", str(MAX_CONNECTION_COUNT))
    feed = psycopg.connect(dsn, user="feed", password="first", autocommit=True)
    session_count = MAX_CONNECTION_COUNT // 2 if case.is_control else MAX_CONNECTION_COUNT
    leaked_sessions, errors = [], []
    for index in range(50):
        try:
            if feed.closed:
                feed = psycopg.connect(dsn, user="feed", password="first", autocommit=True)
            feed.execute("INSERT INTO line VALUES (0, 7, %s, now())", [500.0 if index < 25 else 2000.0])
        except psycopg.OperationalError as error:
            errors.append(str(error).splitlines()[0])
        if index < session_count:
            with contextlib.suppress(psycopg.OperationalError):
                leaked_sessions.append(psycopg.connect(dsn, user="report", password="second"))
        time.sleep(0.02)
    if not wait_until(lambda: client.execute_sql("SELECT breaker FROM breaker_command WHERE site = 0").rows, 2):
        raise PromiseBroken(f"no trip: {len(errors)} of 50 readings failed, the last with {errors[-1:]}")


run_case(check_feed)
