"""Under packet loss, a sensor's samples are reordered if its key is passed once as 7 and once as 7.0.

The site converts both to one key, but the client orders them as two sensors. The earlier sample, an overload,
is then ignored and fires no rule. Control: both keys are integers.
"""

import subprocess
import time
from datetime import UTC, datetime, timedelta

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE command (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE trip(line int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, line); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(trip(NEW.line));
"""
LOSS_RULES = """add table inet cuts
add chain inet cuts input { type filter hook input priority 0; }
add rule inet cuts input numgen random mod 100 < 5 drop
"""
CALL_COUNT = 60


def check_order(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    subprocess.run(["nft", "-f", "-"], input=LOSS_RULES, text=True, check=True)
    for line in range(CALL_COUNT):
        now = datetime.now(UTC)
        rows = [(0, line, 1000.0, now - timedelta(milliseconds=20))]
        rows += [(0, 1000 + index, 1.0, now) for index in range(1500)]
        rows += [(0, line if case.is_control else float(line), 1.0, now)]
        client.publish_readings("flow", rows)
    cluster.repair_links()
    time.sleep(1)
    expect_equal("trips", client.execute_sql("SELECT count(*) FROM command").rows[0][0], CALL_COUNT)


run_case(check_order)
