"""A site that has not heard of a table's replacement accepts readings of the new table, and then drops them.

Trigger: site 2 is cut from the other sites, but not from clients. A client replaces the table `flow` by one with the
same column names and a rule, and publishes an overload to site 2. The links are repaired 1.5 s later.
Expected: the reading is either not accepted, or it is stored in the new table and fires its rule.
Got: it is accepted into the dropped table. After the repair it is missing, and the rule has not fired.
Control: the new table has another name for one column.
"""

import threading
import time
import warnings
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

TABLE = """CREATE TABLE flow (site int, id int, {} float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 minute');"""
SCHEMA = """
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip(line int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (2, line); END $$;
"""
RULE = "CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.{} > 900 DO ALSO SELECT trigger_transaction(trip(NEW.id))"


def check_reading(case: Case) -> str | None:
    warnings.simplefilter("ignore")
    cluster = case.start_cluster(site_count=3, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(TABLE.format("mw") + SCHEMA)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    column = "megawatts" if case.is_control else "mw"
    client.apply_definitions("DROP TABLE flow;" + TABLE.format(column) + RULE.format(column))
    threading.Timer(1.5, cluster.repair_links).start()
    try:
        result = client.publish_readings("flow", [(2, 1, 1200.0, datetime.now(UTC))])
    except case.firmdb.PublishError:
        return "the reading was not accepted"
    assert result.accepted_count == 1
    time.sleep(6)
    stored = [client.execute_sql(f"SELECT id FROM {table}").rows for table in ("flow", "command")]
    expect_equal("ids in flow and command after an accepted reading", stored, [[(1,)], [(1,)]])
    return None


run_case(check_reading)
