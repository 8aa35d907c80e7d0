"""ADD COLUMN stops a gateway feed to an isolated site, although the feed does not use the column.

Site 2 is cut from the other sites, and the gateway reaches all of them. The feed's home is site 0. Its readings
for site 2 are no longer stored, so an overload there fires nothing. A native feed keeps running.
Control: the DDL is unrelated to the table.
"""

import time
import warnings
from datetime import UTC, datetime

import psycopg
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
"""
STATEMENT = "INSERT INTO flow (site, line, mw, sampled_at) VALUES (2, 7, 100, now())"


def check_feed(case: Case) -> None:
    warnings.simplefilter("ignore")
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    feed = psycopg.connect(cluster.start_gateway(), autocommit=True)
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    feed.execute(STATEMENT)
    client.apply_definitions("CREATE ROLE visitor" if case.is_control else "ALTER TABLE flow ADD COLUMN quality int")
    assert client.publish_readings("flow", [(2, 8, 100.0, datetime.now(UTC))]).accepted_count == 1
    start_time = time.monotonic()
    try:
        feed.execute(STATEMENT)
    except psycopg.Error as error:
        raise PromiseBroken(f"after {time.monotonic() - start_time:.1f} s: {' '.join(str(error).split())}") from None


run_case(check_feed)
