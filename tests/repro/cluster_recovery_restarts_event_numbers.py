"""docs/event-log.md, Export: `WHERE site = 3 AND sequence > LAST` exports the new events.

Trigger:  the manual's incremental export has archived a site's events. The site is recovered from a complete replica,
          and its rule then fires again.
Expected: the next export has the new events. Streams get new origins after a recovery for this reason.
Got:      the log numbers from 1 again, so the export is empty, without a warning, until the site has passed its old
          count. Those events are never archived. The manual says only that the site "starts without events".
Control:  the site restarts from its own directory.
"""

import time
from datetime import UTC, datetime

from checkers.cluster_support import DEFAULT_SETTINGS, ShardedCluster, retry_call
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
WITH (site_column = site, time_column = at, valid_for = '1 min');
CREATE TABLE trip (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (2, p_line); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000
DO ALSO SELECT trigger_transaction(trip_line(NEW.line), criticality => 15, deadline => '5 s');
"""


def check_export(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1], DEFAULT_SETTINGS + "event_log_criticality = 12\n")
    cluster.start_all()
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)

    def trip_lines(lines: range) -> None:
        rows = [(2, line, 1200.0, datetime.now(UTC)) for line in lines]
        retry_call(case, lambda: client.publish_readings("flow", rows))
        query = "SELECT count(*) FROM trip WHERE site = 2"
        assert wait_until(lambda: retry_call(case, lambda: client.execute_sql(query).rows) == [(lines.stop,)], 10)
        time.sleep(1)

    def export_events(last_sequence: int) -> list[int]:
        query = f"SELECT sequence FROM firmdb_events WHERE site = 2 AND sequence > {last_sequence}"
        result = cluster.run_command("sql", "--csv", "-c", query)
        assert result.returncode == 0 and not result.stderr, result.stderr
        return [int(line) for line in result.stdout.splitlines()[1:]]

    trip_lines(range(5))
    archived = export_events(0)
    assert len(archived) == 5, archived
    if case.is_control:
        cluster.kill_nodes("2.0")
        cluster.start_nodes("2.0")
    else:
        [directory] = cluster.destroy_nodes("2.0")
        cluster.start_nodes("2.0")
        cluster.run_command("site", "recover", 2, "--from", "replica", directory, "--accept-loss").check_returncode()
    time.sleep(3)
    trip_lines(range(5, 8))
    if len(exported := export_events(max(archived))) != 3:
        raise PromiseBroken(f"the export has {len(exported)} of 3 new trips, whose numbers are {export_events(0)}")
    return "the export has the new trips"


run_case(check_export)
