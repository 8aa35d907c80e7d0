"""The event log and the stored cursors, through the Python package and the command line."""

import csv
import json
import signal
import sys
from datetime import UTC, datetime

from cluster_test_case import ClusterTestCase, run_program

import firmdb

CRASHING_ACTUATOR = """
import os, signal, sys, firmdb
client = firmdb.Client(sys.argv[1])
changes = client.follow_changes(2, 0, cursor="bay_2", raise_on_silence=False)
changes.acknowledge(next(changes))
next(changes)
os.kill(os.getpid(), signal.SIGKILL)
"""


class EventLogTest(ClusterTestCase):
    engine_options = """event_log_criticality = 12
        change_retention_bytes = 65536
        cursor_retention_bytes = 65536"""

    def setUp(self) -> None:
        self.client = self.enterContext(firmdb.Client(self.cluster_file, site=1))

    def export_table(self, table: str) -> list[dict[str, str]]:
        path = self.directory / "export.csv"
        self.get_output(self.run_sql("-c", f"\\copy {table} to '{path}' csv header"))
        with path.open(newline="") as file:
            return list(csv.DictReader(file))

    def test_csv_has_the_firing_with_its_values(self) -> None:
        with self.client.follow_outcomes(raise_on_silence=False) as outcomes:
            self.client.publish_readings("flow", [(1, 7, 1234.5, datetime.now(UTC))])
            outcome = next(outcomes)
        [event] = self.export_table("firmdb_events")
        self.assertEqual((event["rule_name"], event["status"]), ("overload", "committed"))
        self.assertEqual(datetime.fromisoformat(event["decided_at"]), outcome.decided_at)
        self.assertEqual(datetime.fromisoformat(event["deadline"]), outcome.deadline)
        values = json.loads(event["firing_reading"])["values"]
        self.assertEqual((values["line"], values["mw"]), (7, 1234.5))

    def test_csv_has_the_rule_changes(self) -> None:
        self.client.apply_definitions("ALTER TABLE flow DISABLE RULE overload")
        self.client.apply_definitions("ALTER TABLE flow ENABLE RULE overload")
        changes = self.export_table("firmdb_rule_changes")
        self.assertEqual(
            [(change["role_name"], change["action"], change["name"]) for change in changes],
            [("admin", action, "overload") for action in ("create", "disable", "enable")],
        )
        self.assertIn("NEW.mw >= 1000\nDO ALSO", changes[0]["definition"])

    def test_killed_actuator_resumes_at_its_unacknowledged_command(self) -> None:
        for key in range(3):
            self.client.execute_sql("INSERT INTO feeder VALUES (2, $1)", [key])
        result = run_program(sys.executable, "-c", CRASHING_ACTUATOR, self.cluster_file)
        self.assertEqual(result.returncode, -signal.SIGKILL, result.stderr)
        query = "SELECT name, lag_records FROM firmdb_cursors WHERE site = 2"
        with self.client.follow_changes(2, cursor="bay_2", raise_on_silence=False) as changes:
            self.assertEqual([next(changes).row[1] for _ in range(2)], [1, 2])
        self.assertEqual(self.query_csv(query), ["bay_2,2"])
        self.client.drop_cursor("bay_2", 2)
        self.assertEqual(self.query_csv(query), [])

    def test_gap_is_raised_until_it_is_acknowledged(self) -> None:
        start_sequence = self.client.follow_changes(cursor="slow").start_sequence
        for key in range(20):
            self.client.execute_sql("INSERT INTO feeder VALUES (1, $1, 0, $2)", [key, "x" * 9000])
        for should_acknowledge in (False, True):
            with self.client.follow_changes(cursor="slow", raise_on_silence=False) as changes:
                with self.assertRaises(firmdb.StreamGapError) as gap:
                    next(changes)
                self.assertEqual(gap.exception.first_sequence, start_sequence)
                if should_acknowledge:
                    changes.acknowledge(gap.exception)
        with self.client.follow_changes(cursor="slow", raise_on_silence=False) as changes:
            self.assertEqual(changes.start_sequence, start_sequence + gap.exception.missed_count)

    def test_named_table_outlasts_a_bulk_load_of_another(self) -> None:
        self.client.apply_definitions(
            "CREATE TABLE command (site int PRIMARY KEY, id int) WITH (site_column = site)"
        )
        self.client.follow_changes(0, cursor="bay_0", tables=["command"]).close()
        self.client.execute_sql("INSERT INTO command VALUES (0, 17)")
        for key in range(40):
            self.client.execute_sql("INSERT INTO feeder VALUES (0, $1, 0, $2)", [key, "x" * 9000])
        self.client.execute_sql("UPDATE command SET id = 18 WHERE site = 0")
        with self.client.follow_changes(
            0, cursor="bay_0", tables="command", raise_on_silence=False
        ) as changes:
            self.assertEqual([next(changes).row for _ in range(2)], [(0, 17), (0, 18)])

    def test_misuse_names_its_cause(self) -> None:
        with self.assertRaisesRegex(firmdb.InvalidRequestError, "ASCII letters"):
            self.client.follow_changes(cursor="bay 1")
        with self.assertRaisesRegex(firmdb.InvalidRequestError, "must not be empty"):
            self.client.follow_changes(cursor="")
        with self.assertRaisesRegex(firmdb.InvalidRequestError, 'table "feder" does not exist'):
            self.client.follow_changes(cursor="bay_1", tables=["feder"])
        with self.assertRaisesRegex(firmdb.InvalidRequestError, "has no cursor"):
            self.client.follow_changes().acknowledge(firmdb.StreamGapError(1, 1))
