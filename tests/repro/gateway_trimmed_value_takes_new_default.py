"""A gateway INSERT of a reading is acknowledged, but stores another value than the statement gave.

The gateway removes an added column whose explicit value equals the default in its cached catalog. After the table is
replaced by one whose added column has another default, the site fills in that default.
With the argument `isolated`, the session's home is cut from the other sites, so its catalog stays outdated.
Control: the explicit value differs from the earlier default.
"""

import time
import warnings

import psycopg
from harness import Case, PromiseBroken, run_case

SCHEMA = """
DROP TABLE IF EXISTS flow;
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
ALTER TABLE flow ADD COLUMN quality int DEFAULT {};
"""
STATEMENT = "INSERT INTO flow (site, line, mw, sampled_at, quality) VALUES (2, 7, 100, now(), 1)"


def check_value(case: Case) -> None:
    warnings.simplefilter("ignore")
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    feed = psycopg.connect(cluster.start_gateway(), dbname="site1", autocommit=True)
    for _ in range(3):
        cluster.repair_links()
        client.apply_definitions(SCHEMA.format(2 if case.is_control else 1))
        time.sleep(1.5)
        feed.execute(STATEMENT)
        if "isolated" in case.arguments:
            cluster.cut_links([(1, 0)], [(0, 0), (2, 0)])
        client.apply_definitions(SCHEMA.format(0))
        try:
            feed.execute(STATEMENT)
        except psycopg.Error:
            continue
        rows = client.execute_sql("SELECT quality FROM flow WHERE site = 2").rows
        if rows != [(1,)]:
            raise PromiseBroken(f"the INSERT of quality 1 was acknowledged, and the site has {rows}")


run_case(check_value)
