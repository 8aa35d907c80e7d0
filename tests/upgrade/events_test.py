"""Starts a node on the event logs and the cursor that write_event_data.py wrote."""

import json
import os
import tempfile
import unittest
from pathlib import Path

from archive_cluster import start_cluster, unpack_data, write_cluster_file
from cluster_test_case import EXECUTABLE
from write_event_data import CHECKS, ENGINE, fetch_tables

import firmdb


class EventsTest(unittest.TestCase):
    def test_events_and_cursors_are_whole_and_outlast_routine_work(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        cluster_file = write_cluster_file(directory, 4096, ENGINE, 1, 1)
        unpack_data(os.environ["FIRMDB_DATA_ARCHIVE"], directory)
        launcher = self.enterContext(start_cluster(EXECUTABLE, cluster_file))
        self.addCleanup(launcher.terminate)
        client = self.enterContext(firmdb.Client(cluster_file))
        self.assertEqual(
            fetch_tables(client), json.loads((directory / "observed.json").read_text())
        )

        for key in range(60):
            client.execute_sql(CHECKS, timeout=20)
            client.execute_sql("INSERT INTO note VALUES (0, $1, $2)", [key, "x" * 9000], timeout=20)
        trips = "SELECT arguments FROM firmdb_events WHERE procedure_name = 'trip'"
        self.assertEqual(len(client.execute_sql(trips, timeout=20).rows), 3)
        with client.follow_changes(cursor="bay", raise_on_silence=False) as changes:
            self.assertEqual([next(changes).row for _ in range(2)], [(0, 90), (0, 99)])
