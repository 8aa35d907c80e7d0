"""docs/site-recovery.md, The report: a `canceled` transaction "does not run", so the operator calls it.

Trigger:  a check at site 2 has scheduled a delayed step at site 0, which has logged it. Site 2 is lost, and recovered
          from its replica or, with the argument `backup`, from a backup.
Expected: the report does not list the step, or the step does not run.
Got:      the report lists it as canceled, and site 0 runs it. An operator who follows the report sheds twice.
Control:  the step's site is 2.
"""

import time
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = at, valid_for = '10s');
CREATE TABLE feeder (site int PRIMARY KEY, shed_mw int) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET shed_mw = shed_mw + 50 WHERE site = 0;
END $$;
CREATE PROCEDURE schedule_shed() LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(shed_load(), delay => '5s', deadline => '1s', site => {});
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(schedule_shed());
"""


def check_report(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA.format(2 if case.is_control else 0))
    client.execute_sql("INSERT INTO feeder VALUES (0, 0)")
    with cluster.connect_client(2) as feed:
        feed.publish_readings("flow", [(2, 1, 1500.0, datetime.now(UTC))])
    time.sleep(0.7)
    backup_file = write_backup(cluster)
    directory = destroy_site(cluster, 2)
    source = ("backup", backup_file) if "backup" in case.arguments else ("replica", directory)
    lines = [line for line in recover_sites(cluster, [2], *source).splitlines() if line.startswith("canceled")]
    time.sleep(5)
    [(shed_mw,)] = client.execute_sql("SELECT shed_mw FROM feeder").rows
    if lines and shed_mw > 0:
        raise PromiseBroken(f"the report has {lines}, but the step has shed {shed_mw} MW")
    return f"the report has {lines}, and {shed_mw} MW are shed"


run_case(check_report)
