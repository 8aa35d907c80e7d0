"""Rejecting a revoked role's disarming does not undo an administrator's disarming.

Trigger: all three sites are cut off from each other. ARM is revoked at site 0. The administrator disarms the rule at
site 1, and the revoked role then disarms it at site 2. Site 2 returns before site 1.
Expected: the rule ends disarmed, as both calls asked.
Got: site 0 logs an arming that is dated after the revoked call, so it supersedes the administrator's at every site.
Control: the revoked role makes no call.
"""

import subprocess
import time
import warnings

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8)
    WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(trip_line());
CREATE ROLE dispatcher; GRANT ARM ON flow TO dispatcher"""
# Replaces the cuts atomically.
ISOLATE_SITE_1 = """flush chain inet cuts input
add rule inet cuts input udp sport 7401 udp dport { 7400, 7402 } drop
add rule inet cuts input udp sport { 7400, 7402 } udp dport 7401 drop
"""


def check_arming(case: Case) -> None:
    warnings.simplefilter("ignore", RuntimeWarning)
    cluster = case.start_cluster(replica_count=1)
    administrators = [cluster.connect_client(site) for site in (0, 1)]
    administrators[0].apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    dispatcher = cluster.connect_client(2, role="dispatcher")
    dispatcher.execute_sql("SELECT 1")
    cluster.cut_links([(1, 0)], [(0, 0), (2, 0)])
    cluster.cut_links([(2, 0)], [(0, 0)])
    administrators[0].apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    time.sleep(1)
    administrators[1].execute_sql("CALL disarm_rule('overload')")
    time.sleep(0.5)
    if not case.is_control:
        dispatcher.execute_sql("CALL disarm_rule('overload')")
    subprocess.run(["nft", "-f", "-"], input=ISOLATE_SITE_1, text=True, check=True)
    time.sleep(3)
    cluster.repair_links()
    time.sleep(3)
    rows = administrators[0].execute_sql("SELECT is_armed FROM firmdb_rules").rows
    expect_equal("is_armed at each site", rows, [(False,)] * 3)


run_case(check_arming)
