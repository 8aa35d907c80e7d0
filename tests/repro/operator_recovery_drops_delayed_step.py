"""docs/promises.md, P4: every firing gets a recorded outcome. docs/signals.md: a delayed step runs once.

Trigger:  a transaction at site 0 sheds load at site 1, and schedules its restoration as a step at site 2, 12 s later.
          Site 2 is lost, and recovered within seconds from its replica, which has every commit and the step. With the
          argument `outage`, the transaction commits just after the loss, so the step never leaves site 0.
Expected: the step runs, or has an outcome as after a restore (`canceled`), or the report mentions it.
Got:      none of these. The load stays shed, and nothing shows that a step was lost. (docs/site-recovery.md says that
          the site starts without pending firings.)
Control:  site 2 restarts from its own directory.
"""

import signal
import time

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE feeder (site int PRIMARY KEY, is_shed boolean) WITH (site_column = site);
CREATE PROCEDURE restore_load() LANGUAGE plpgsql AS $$ BEGIN UPDATE feeder SET is_shed = false WHERE site = 1; END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET is_shed = true WHERE site = 1;
    PERFORM trigger_transaction(restore_load(), site => 2, delay => '12s', deadline => '10s');
END $$;
"""
LOST_NODE = (2, 0)


def check_step(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (1, false)")
    is_during_outage = "outage" in case.arguments
    if is_during_outage:
        cluster.signal_nodes(signal.SIGSTOP, LOST_NODE)
    client.call_procedure("shed_load", [])
    end_time = time.monotonic() + 16
    time.sleep(1)

    report = ""
    if case.is_control:
        cluster.kill_nodes(LOST_NODE)
        cluster.start_nodes(LOST_NODE)
    else:
        report = recover_sites(cluster, [2], "replica", destroy_site(cluster, 2))
    assert cluster.wait_until_healthy()
    time.sleep(max(end_time - time.monotonic(), 2))
    outcomes = client.execute_sql("SELECT status FROM firmdb_transactions WHERE procedure_name = 'restore_load'").rows
    if not outcomes and "step" not in report and "restore_load" not in report:
        rows = client.execute_sql("SELECT is_shed FROM feeder").rows
        raise PromiseBroken(f"the step has no outcome at any site, is_shed is {rows}, and the report is {report!r}")


run_case(check_step)
