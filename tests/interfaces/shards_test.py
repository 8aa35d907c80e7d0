"""A site with three shards, through the Python package, the gateway and the command line."""

import csv
import itertools
import subprocess
import time
from datetime import UTC, datetime

import psycopg
from cluster_test_case import (
    EXECUTABLE,
    TIMEOUT_SECONDS,
    GatewayTestCase,
    format_cluster_file,
    run_program,
)

import firmdb

SPLIT = "site_column = site, shard_column = id, shard_range_size = 1"
TABLE = "CREATE TABLE {} (site int, id int, note text, PRIMARY KEY (site, id)) WITH ({});"
SCHEME = """
CREATE TABLE {0}_flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH ({1}, time_column = sampled_at, valid_for = '60s');
CREATE TABLE {0} (site int, id int, count int, PRIMARY KEY (site, id)) WITH ({1});
CREATE PROCEDURE {0}_trip(p_site int, p_id int) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO {0} VALUES (p_site, p_id, 1)
    ON CONFLICT (site, id) DO UPDATE SET count = {0}.count + 1;
END $$;
CREATE RULE {0}_rule AS ON UPDATE TO {0}_flow WHERE NEW.mw >= 1000
DO ALSO SELECT trigger_transaction({0}_trip(NEW.site, NEW.id),
    criticality => 12, deadline => '20s');
"""


def take_records(stream, count):
    return [stream.read_record(TIMEOUT_SECONDS) for _ in range(count)]


def publish_overloads(client, scheme, sensor_ids):
    """Publish in one call, and return the outcomes of the next firings, one for each shard."""
    with client.follow_outcomes(raise_on_silence=False) as outcomes:
        rows = [(1, sensor_id, 1200.0, datetime.now(UTC)) for sensor_id in sensor_ids]
        assert client.publish_readings(f"{scheme}_flow", rows).accepted_count == len(rows)
        return take_records(outcomes, 3)


class ShardsTest(GatewayTestCase):
    shard_counts = (1, 3, 1)
    engine_options = "event_log_criticality = 12"

    def setUp(self) -> None:
        self.client = self.enterContext(
            firmdb.Client(self.cluster_file, site=1, request_timeout=TIMEOUT_SECONDS)
        )

    def execute_sql(self, statement, parameters=(), **options):
        return self.client.execute_sql(statement, parameters, timeout=20, **options)

    def test_firings_of_all_shards_are_streamed_explained_and_logged(self) -> None:
        self.client.apply_definitions(SCHEME.format("line", SPLIT))
        outcomes = publish_overloads(self.client, "line", range(3))
        self.assertEqual([each.status for each in outcomes], ["committed"] * 3)
        self.assertEqual([each.sequence - outcomes[0].sequence for each in outcomes], [0, 1, 2])
        for outcome in outcomes:
            text = self.get_output(
                run_program(EXECUTABLE, "explain", "-C", self.cluster_file, outcome.transaction_id)
            )
            self.assertIn(["site 1\n", "site 1-1\n", "site 1-2\n"][outcome.arguments[1]], text)
            query = "SELECT status FROM firmdb_transactions WHERE site = 1 AND id = $1"
            rows = self.execute_sql(query, [outcome.transaction_id]).rows
            self.assertEqual(rows, [("committed",)])
        query = "SELECT firing_count FROM firmdb_rules WHERE site = 1 AND name = 'line_rule'"
        self.assertEqual(self.execute_sql(query).rows, [(3,)])
        path = self.directory / "events.csv"
        result = self.run_sql("-c", f"\\copy firmdb_events to '{path}' csv header")
        self.assertEqual((result.returncode, result.stderr), (0, ""))
        with path.open(newline="") as file:
            events = [row for row in csv.DictReader(file) if row["rule_name"] == "line_rule"]
        self.assertEqual([int(event["sequence"]) // 10**15 for event in events], [0, 1, 2])

    def test_cursor_resumes_in_another_client_after_the_acknowledged_change(self) -> None:
        self.client.apply_definitions(TABLE.format("command", SPLIT))
        options = {"cursor": "bay", "tables": "command", "raise_on_silence": False}
        with self.client.follow_changes(**options) as changes:
            self.execute_sql(
                f"INSERT INTO command VALUES {','.join(f'(1, {n})' for n in range(9))}"
            )
            processed = take_records(changes, 4)
            changes.acknowledge(processed[-1])
        query = "SELECT next_sequence, lag_records FROM firmdb_cursors WHERE site = 1"
        self.assertEqual(self.execute_sql(query).rows, [(processed[-1].sequence + 1, 5)])
        with (
            firmdb.Client(self.cluster_file) as other,
            other.follow_changes(1, **options) as changes,
        ):
            processed += take_records(changes, 5)
        self.assertCountEqual([change.row[1] for change in processed], range(9))
        with self.assertRaisesRegex(firmdb.InvalidRequestError, "resume with a cursor"):
            self.client.follow_changes(start_sequence=processed[0].sequence)
        self.client.drop_cursor("bay")
        self.assertEqual(self.execute_sql(query).rows, [])

    def test_gateway_copies_and_runs_interactive_transactions(self) -> None:
        self.client.apply_definitions(TABLE.format("asset", SPLIT))
        port = self.start_gateway("--site", "1")
        with psycopg.connect(self.format_connection_string(f"port={port}")) as connection:
            connection.execute("SET deadline = '20s'")
            connection.commit()
            for key in range(3):
                connection.execute("INSERT INTO asset VALUES (1, %s), (1, %s)", (key, key + 4000))
                self.assertEqual(
                    connection.execute("SELECT count(*) FROM asset").fetchone(), (2 * key + 2,)
                )
                connection.commit()
            connection.autocommit = True
            with connection.cursor().copy("COPY asset FROM STDIN") as copy:
                for key in range(3, 300):
                    copy.write_row((1, key, "x" * 30_000))
            with connection.cursor().copy("COPY asset (id) TO STDOUT") as copy:
                keys = [int(key) for (key,) in copy.rows()]
        self.assertCountEqual(keys, [*range(300), 4000, 4001, 4002])
        self.client.apply_definitions("DROP TABLE asset")

    def test_backup_restores_rows_and_episodes_into_other_shard_counts(self) -> None:
        self.client.apply_definitions(SCHEME.format("bus", SPLIT))
        publish_overloads(self.client, "bus", range(3))
        backup_file = self.directory / "backup"
        self.get_output(run_program(EXECUTABLE, "backup", "-C", self.cluster_file, backup_file))
        new_file = self.directory / "new/cluster.toml"
        new_file.parent.mkdir()
        new_file.write_text(format_cluster_file((1, 2, 1), first_port=7450))
        command = [EXECUTABLE, "up", "-C", new_file, "--gateway-port=0", "--dashboard-port=0"]
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.terminate)
        next(line for line in process.stdout if line.startswith("Ready"))
        self.get_output(run_program(EXECUTABLE, "restore", "-C", new_file, backup_file))
        with firmdb.Client(new_file, site=1) as client:
            # The overloads of sensors 0 to 2 have lasted since before the backup.
            outcomes = publish_overloads(client, "bus", range(6))
            self.assertCountEqual([outcome.arguments[1] for outcome in outcomes], [3, 4, 5])
            self.assertCountEqual(client.scan_table("bus"), [(1, key, 1) for key in range(6)])

    def test_outcome_is_found_at_each_home_shard(self) -> None:
        end_time = time.monotonic() + TIMEOUT_SECONDS
        keys = itertools.count()
        for shard in range(3):
            # Another shard stands in until this one has answered the new client.
            while time.monotonic() < end_time:
                statement = "INSERT INTO feeder VALUES (1, $1)"
                result = self.execute_sql(statement, [next(keys)], home_shard=shard)
                if int(result.transaction_id.split("-")[1], 16) >> 60 == shard:
                    break
            else:
                self.fail(f"shard {shard} did not become the home")
            self.assertEqual(self.client.get_outcome(result.transaction_id).status, "committed")

    def test_cluster_file_with_fewer_shards_is_refused(self) -> None:
        old_file = self.write_file("old.toml", format_cluster_file())
        with self.assertRaisesRegex(firmdb.Error, "site 1 has 3 shards"):
            firmdb.Client(old_file, site=1)
