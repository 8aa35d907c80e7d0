"""docs/site-recovery.md: a restore behaves like a restart. A sample with a NaN has no data (docs/rules.md).

Trigger:  a meter reports 100 kW and then missing data, as a NaN in its integer column. The cluster is backed up and
          restored. A query sums two meters with `last_known`. Argument `edge`: the column is a float8, the next
          sample has 500 kW, and a rule fires on a rise from OLD.
Expected: the sum is 200, as after a restart, or the query fails. With `edge`, the rule fires.
Got:      the sum is 100: the missing sample has become a valid one with a NULL. With `edge`, the rule does not fire.
Control:  a restart instead of the restore.
"""

import math
import time
from datetime import UTC, datetime

from checkers.operator_support import write_backup
from harness import Case, Cluster, expect_equal, run_case

SCHEMA = """
CREATE TABLE meter (site int, id int, kw {}, volts float8, at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = at, valid_for = '10s', history = '10s');
CREATE TABLE alarm (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE raise_alarm(p_id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO alarm VALUES (0, p_id); END $$;
CREATE RULE rise AS ON UPDATE TO meter WHERE NEW.kw - OLD.kw > 300
    DO ALSO SELECT trigger_transaction(raise_alarm(NEW.id));
"""


def publish_sample(cluster: Cluster, meter: int, value: float) -> None:
    with cluster.connect_client() as feed:
        feed.publish_readings("meter", [(0, meter, value, 230.0, datetime.now(UTC))])


def check_restore(case: Case) -> str | None:
    is_edge = "edge" in case.arguments
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA.format("float8" if is_edge else "bigint"))
    for meter, value in ((1, 100), (2, 100), (2, math.nan)):
        publish_sample(cluster, meter, value)
    time.sleep(0.3)
    backup_file = write_backup(cluster)
    cluster.kill_nodes(*cluster.nodes)
    if case.is_control:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_healthy()
    else:
        cluster = case.start_cluster(site_count=1, replica_count=1)
        cluster.run_command("restore", str(backup_file)).check_returncode()
    with cluster.connect_client() as client:
        if is_edge:
            publish_sample(cluster, 2, 500)
            time.sleep(1)
            expect_equal("alarms after a rise from 100 to 500", client.execute_sql("SELECT id FROM alarm").rows, [(2,)])
            return None
        try:
            rows = client.execute_sql("SELECT sum(kw) FROM meter WHERE site = 0 AND last_known(at)").rows
        except case.firmdb.StaleReadingError as error:
            return f"the query failed: {error}"
    expect_equal("the sum of the last known values", rows, [(200,)])
    return None


run_case(check_restore)
