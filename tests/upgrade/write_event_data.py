"""Writes a full event log and a cursor for events_test.py, partly after the last checkpoint."""

import json
import subprocess
import sys
from pathlib import Path

from archive_cluster import start_cluster, write_cluster_file
from write_archive_data import kill_cluster, sleep_for

import firmdb

ENGINE = """[engine]
    event_log_criticality = 12
    event_retention_bytes = 100000
    change_retention_bytes = 65536
"""
SCHEMA = """
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE note (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip(line int) LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO command VALUES (0, line); END $$;
CREATE PROCEDURE check_lines() LANGUAGE plpgsql AS $$ BEGIN END $$;
"""
CHECKS = """DO $$ BEGIN FOR i IN 1..20 LOOP
    PERFORM trigger_transaction(check_lines(), criticality => 15, deadline => '5s');
END LOOP; END $$"""
QUERIES = [
    "SELECT * FROM firmdb_events",
    "SELECT * FROM firmdb_rule_changes",
    "SELECT name, role_name, stream, lag_records, acknowledged_at FROM firmdb_cursors",
    "SELECT name, first_sequence, byte_count, evicted_by_size, evicted_until"
    " FROM firmdb_event_logs",
]


def fetch_tables(client: firmdb.Client) -> list[str]:
    return [repr(client.execute_sql(query, timeout=20).rows) for query in QUERIES]


def write_events(client: firmdb.Client) -> None:
    client.apply_definitions(SCHEMA)
    client.apply_definitions(
        "CREATE RULE idle AS ON DELETE TO note DO ALSO SELECT trigger_transaction(check_lines())"
    )
    with client.follow_changes(cursor="bay", raise_on_silence=False) as changes:
        for index in range(100):
            client.execute_sql(CHECKS, timeout=5)
            if index in (80, 90, 99):
                trip = "SELECT trigger_transaction(trip($1), criticality => 12, deadline => '5s')"
                client.execute_sql(trip, [index], timeout=5)
            sleep_for(0.02)
        changes.acknowledge(next(changes))


def main() -> None:
    executable, directory = sys.argv[1], Path(sys.argv[2])
    cluster_file = write_cluster_file(directory, int(sys.argv[3]), ENGINE, 1, 1)
    launcher = start_cluster(executable, cluster_file)
    try:
        with firmdb.Client(cluster_file) as client:
            write_events(client)
            (directory / "observed.json").write_text(json.dumps(fetch_tables(client)))
        subprocess.run([executable, "backup", "-C", cluster_file, directory / "backup"], check=True)
    finally:
        kill_cluster(launcher)


if __name__ == "__main__":
    main()
