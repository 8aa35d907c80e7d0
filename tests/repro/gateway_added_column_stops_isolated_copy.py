"""ADD COLUMN stops a COPY feed to an isolated site, although the feed does not send the column.

Trigger:  site 2 is cut from the other sites, the gateway reaches all of them, and a column is added to the reading
          table. The feed continues with `COPY flow FROM STDIN` and its four original fields.
          `binary`: the same with FORMAT binary.
Expected: the reading is stored, and its rule fires at site 2.
Got:      COPY fails until the repair, and the rule does not fire.
Control:  COPY names the four columns.
"""

import time
import warnings
from datetime import UTC, datetime

import psycopg
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(trip_line(), repeat => 'once');
"""


def check_feed(case: Case) -> None:
    warnings.simplefilter("ignore")
    cluster = case.start_cluster(replica_count=1)
    client, isolated_client = cluster.connect_client(), cluster.connect_client(2)
    client.apply_definitions(SCHEMA)
    feed = psycopg.connect(cluster.start_gateway(), autocommit=True)
    columns = "(site, line, mw, sampled_at)" if case.is_control else ""
    options = "(FORMAT binary)" if "binary" in case.arguments else ""

    def copy_reading(mw: float) -> None:
        with feed.cursor().copy(f"COPY flow {columns} FROM STDIN {options}") as copy:
            copy.set_types(["int4", "int4", "float8", "timestamptz"])
            copy.write_row((2, 7, mw, datetime.now(UTC)))

    def has_fired() -> bool:
        return isolated_client.execute_sql("SELECT firing_count FROM firmdb_rules WHERE site = 2").rows == [(1,)]

    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    copy_reading(100.0)
    client.apply_definitions("ALTER TABLE flow ADD COLUMN quality int")
    try:
        copy_reading(1500.0)
    except psycopg.Error as error:
        raise PromiseBroken(f"has_fired = {has_fired()}; {' '.join(str(error).split())}") from None
    assert wait_until(has_fired, 2)


run_case(check_feed)
