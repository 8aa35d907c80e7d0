"""A `once` rule that has written does not act again in its episode after an upgrade.

Trigger: under an earlier release ($FIRMDB_OLD_BUILD, or the first argument), the action sheds 50 MW, and its child
waits for a lock. The site writes a checkpoint. All nodes stop and start with the present release. The
overload continues.
Expected: 50 MW are shed.
Got: 100 MW. The old episode does not have the write, and the restart interrupts the child.
Control: the first run has the present release too.
"""

import os
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw bigint) WITH (site_column = site);
CREATE TABLE filler (site integer PRIMARY KEY, payload text) WITH (site_column = site);
CREATE TABLE alarm (site integer PRIMARY KEY, is_raised boolean) WITH (site_column = site);
CREATE PROCEDURE raise_alarm() LANGUAGE plpgsql AS $$ BEGIN UPDATE alarm SET is_raised = true WHERE site = 0; END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE relief SET shed_mw = shed_mw + 50 WHERE site = 0;
    PERFORM trigger_transaction(raise_alarm(), coupling => 'sequential');
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
DO ALSO SELECT trigger_transaction(shed_load(), repeat => 'once');
"""
OLD_CLIENT = """
import sys, time, firmdb
from datetime import UTC, datetime
client = firmdb.Client(sys.argv[1], site=0)
client.apply_definitions(sys.argv[2])
client.execute_sql("INSERT INTO relief VALUES (0, 0)")
client.execute_sql("INSERT INTO filler VALUES (0, NULL)")
client.execute_sql("INSERT INTO alarm VALUES (0, false)")
with client.begin_transaction(criticality=15, timeout=30) as block:
    block.execute_sql("SELECT is_raised FROM alarm WHERE site = 0 FOR UPDATE")
    client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
    for _ in range(600):
        client.execute_sql("UPDATE filler SET payload = repeat('x', 30000) WHERE site = 0")
        time.sleep(0.005)
    print(client.execute_sql("SELECT shed_mw FROM relief").rows, flush=True)
    time.sleep(30)
"""


def check_single_action(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1, settings="[replication]\ncheckpoint_log_bytes = 262144\n")
    cluster.build = case.build if case.is_control else Path((case.arguments or [os.environ["FIRMDB_OLD_BUILD"]])[0])
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    holder = subprocess.Popen(
        [sys.executable, "-c", OLD_CLIENT, str(cluster.file), SCHEMA],
        env={"PYTHONPATH": str(cluster.build / "python"), "PYTHONDONTWRITEBYTECODE": "1"},
        stdout=subprocess.PIPE,
    )
    cluster.children.append(holder)
    assert holder.stdout.readline().strip() == b"[(50,)]", "the action should have committed"
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
    holder.kill()
    cluster.build = case.build
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    for _ in range(10):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal("shed_mw", client.execute_sql("SELECT shed_mw FROM relief").rows, [(50,)])


run_case(check_single_action)
