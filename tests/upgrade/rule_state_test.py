"""Continues the episodes of $FIRMDB_DATA_ARCHIVE, which write_rule_data.py wrote."""

import json
import os
import shutil
import tempfile
from datetime import UTC, datetime
from pathlib import Path

from archive_cluster import unpack_data, write_cluster_file
from upgrade_test import ArchiveTestCase
from write_rule_data import (
    HOLD_OFFS_QUERY,
    LINES,
    SCHEMES_WITHOUT_WRITE,
    SITE_COUNT,
    list_schemes,
    publish_flows,
    read_data_format,
)

ACTIONS_QUERY = "SELECT scheme, line, count, mw FROM action WHERE scheme <> 'recurrence'"


class RuleStateTest(ArchiveTestCase):
    @classmethod
    def setUpClass(cls) -> None:
        """Each test unpacks its own copy."""

    def setUp(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        type(self).directory = directory
        type(self).cluster_file = write_cluster_file(directory, 4096, "", SITE_COUNT, 1)
        unpack_data(os.environ["FIRMDB_DATA_ARCHIVE"], directory)
        self.data_format = read_data_format(directory)
        self.schemes = list_schemes(self.data_format)
        self.observed = json.loads((directory / "observed.json").read_text())
        # By scheme: the number of its writes on each line, and the sample of the last one.
        self.expected = dict.fromkeys([*self.schemes, "expiry"], (1, 1000))
        self.expected.update(dict.fromkeys(SCHEMES_WITHOUT_WRITE & set(self.schemes), (0, 0)))

    def check_actions(self) -> None:
        rows = [(name, line, *state) for name, state in self.expected.items() for line in LINES]
        self.assertCountEqual(self.query_rows(ACTIONS_QUERY), rows)

    def publish_samples(self, *values: int) -> None:
        for mw in values:
            for line in LINES:
                publish_flows(self.client, self.schemes, line, mw)

    def expect_one_more_write(self, schemes: set[str], mw: int) -> None:
        """A sensor's firings are ordered, so a repeated write would precede the one for `mw`."""
        for scheme in schemes & set(self.expected):
            self.expected[scheme] = (self.expected[scheme][0] + 1, mw)
        self.wait_until(self.check_actions)

    def check_recurrence(self, earlier_counts: list[int]) -> None:
        for earlier, count in zip(earlier_counts, self.read_recurrence_counts(), strict=True):
            self.assertGreater(count, earlier + 1)

    def read_recurrence_counts(self) -> list[int]:
        rows = self.query_rows("SELECT count FROM action WHERE scheme = 'recurrence' ORDER BY line")
        return [row[0] for row in rows]

    def test_directories_keep_episodes_latches_and_arming(self) -> None:
        self.start_nodes()
        self.wait_until(self.check_actions)
        self.assertEqual(repr(self.query_rows(HOLD_OFFS_QUERY)), self.observed["hold_offs"])
        counts = self.read_recurrence_counts()
        self.wait_until(lambda: self.check_recurrence(counts))

        self.client.execute_sql("UPDATE action SET max_count = 1000000", timeout=20)
        for line in LINES:
            publish_flows(self.client, ["latched"], line, 950)
        self.publish_samples(1001)
        self.expect_one_more_write({"failed"}, 1001)

        self.client.execute_sql("DELETE FROM firmdb_hold_offs WHERE site = 0", timeout=20)
        self.publish_samples(0, 1002)
        self.client.publish_readings("pulse", [(0, x, 1002, datetime.now(UTC)) for x in LINES])
        self.expect_one_more_write(set(self.expected) - {"disabled", "disarmed"}, 1002)

        self.client.apply_definitions("ALTER TABLE flow ENABLE RULE disabled")
        if "disarmed" in self.schemes:
            self.client.execute_sql("CALL arm_rule('disarmed')", timeout=20)
        self.publish_samples(1003)
        self.expect_one_more_write({"disabled", "disarmed"}, 1003)

    def test_backup_keeps_arming_and_the_episodes_that_it_has(self) -> None:
        shutil.rmtree(self.directory / "data")
        self.start_nodes()
        self.run_command("restore", self.directory / "backup")
        self.check_actions()
        # Format 3 has backups of version 1, which have no hold-offs.
        hold_offs = self.observed["hold_offs"] if self.data_format >= 4 else "[]"
        self.assertEqual(repr(self.query_rows(HOLD_OFFS_QUERY)), hold_offs)

        self.client.execute_sql("DELETE FROM firmdb_hold_offs WHERE site = 0", timeout=20)
        self.publish_samples(1001)
        if self.data_format < 5:
            self.expect_one_more_write(set(self.schemes) - SCHEMES_WITHOUT_WRITE, 1001)
        else:
            # Its backup has the episodes, so only a new overload acts.
            self.publish_samples(0, 1003)
            self.expect_one_more_write(set(self.schemes) - SCHEMES_WITHOUT_WRITE, 1003)

        self.client.apply_definitions("ALTER TABLE flow ENABLE RULE disabled")
        if self.data_format == 3:
            self.client.apply_definitions("ALTER TABLE flow ENABLE RULE disarmed")
        elif self.data_format > 3:
            self.client.execute_sql("CALL arm_rule('disarmed')", timeout=20)
        self.publish_samples(1002)
        self.expect_one_more_write({"disabled", "disarmed"}, 1002)
