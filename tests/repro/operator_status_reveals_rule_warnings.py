"""A role without privileges reads the rows of firmdb_rule_warnings through the dashboard or the node status.

Control: the same role runs SELECT, which is denied.
"""

import re
import time
from datetime import UTC, datetime
from http.client import HTTPConnection

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE ROLE visitor;
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, 1), (1, 1), (2, 1); END $$;
CREATE RULE confidential_bay AS ON UPDATE TO flow WHERE NEW.mw > 900
DO ALSO SELECT trigger_transaction(trip(), deadline => '100us');
"""


def check_privilege(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "visitor").check_returncode()
    client.publish_readings("flow", [(0, 1, 1000.0, datetime.now(UTC))])
    time.sleep(1)
    assert client.execute_sql("SELECT * FROM firmdb_rule_warnings").rows
    if case.is_control:
        text = cluster.run_command("sql", "--role", "visitor", "-c", "SELECT * FROM firmdb_rule_warnings").stdout
    else:
        cluster.spawn_command("dashboard", "dashboard", "--role", "visitor", "--port", "8080")
        time.sleep(4)
        connection = HTTPConnection("127.0.0.1", 8080)
        connection.request("GET", "/api/state")
        text = str(re.findall(r'"(rule [^"]*)"', connection.getresponse().read().decode()))
    if "confidential_bay" in text:
        raise PromiseBroken(f"role visitor read {text}")


run_case(check_privilege)
