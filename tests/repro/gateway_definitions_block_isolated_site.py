"""DDL from one gateway session at an isolated site stops every session of that role there, also new ones.

Site 2 is cut from the other sites, and the gateway reaches all of them. One session with home 2 runs unrelated DDL.
Other sessions then cannot write a local row, publish a reading or disarm a rule until the repair.
Control: the session that runs the DDL has home 0.
"""

import time

import psycopg
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE PROCEDURE trip(line int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO breaker VALUES (2, line); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(trip(NEW.line));
"""
STATEMENTS = [
    "INSERT INTO breaker VALUES (2, 1)",
    "INSERT INTO flow VALUES (2, 7, 100, now())",
    "CALL disarm_rule('overload')",
]


def check_sessions(case: Case) -> None:
    cluster = case.start_cluster()
    cluster.connect_client().apply_definitions(SCHEMA)
    connection_string = cluster.start_gateway()
    pooled_session = psycopg.connect(connection_string, dbname="site2", autocommit=True)
    pooled_session.execute("SELECT 1")
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    with psycopg.connect(connection_string, dbname="site0" if case.is_control else "site2", autocommit=True) as session:
        session.execute("CREATE ROLE visitor")

    failures = []
    with psycopg.connect(connection_string, dbname="site2", autocommit=True) as new_session:
        for statement in STATEMENTS:
            try:
                new_session.execute(statement)
            except psycopg.Error as error:
                failures.append(f"{statement}: {str(error).splitlines()[0]}")
    if failures:
        raise PromiseBroken("; ".join(failures))


run_case(check_sessions)
