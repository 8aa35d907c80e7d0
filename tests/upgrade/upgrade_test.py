"""Starts a cluster on $FIRMDB_DATA_ARCHIVE, which create-archive.sh wrote with an earlier build."""

import json
import os
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from datetime import UTC, datetime
from itertools import filterfalse
from pathlib import Path

from archive_cluster import (
    INITIAL_BALANCE,
    LINES,
    NOTE,
    SITES,
    start_cluster,
    summarize_record,
    unpack_data,
    write_cluster_file,
)
from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, ClusterTestCase, run_program
from write_rule_data import read_data_format

import firmdb

CHILD_PROCEDURES = {
    "transfer": ["charge_fee"],
    # The second is the contingency of the first.
    "check_line": ["act_locally", "act_remotely", "act_remotely"],
}
# The procedure and the arguments of a report for act_locally. An archived episode identifies its
# failed child only by the index in check_line, or not at all.
LOCAL_ACTION_REPORTS = {
    ("act_locally", ()),
    ("check_line", ("child 0 from before the upgrade",)),
    ("check_line", ("a child from before the upgrade",)),
}
# No archive has a sample of this line, and its capacity is 0.
RETRIED_LINE = 20


def list_written_sites(firing: firmdb.Outcome) -> set[int]:
    site, second_argument = firing.arguments[:2]
    return {
        "charge_fee": {site, second_argument},
        "act_locally": {site, (site + 1) % len(SITES)},
        "act_remotely": {site},
        "check_line": set(),
    }[firing.procedure]


def is_report(record: firmdb.Change | firmdb.Outcome) -> bool:
    return isinstance(record, firmdb.Outcome) and record.reason == "retry_abandoned"


def list_abandoned_lines(outcomes: list[firmdb.Outcome]) -> set[tuple]:
    """The (site, line) keys whose act_locally has aborted, and has a `retry_abandoned` report."""
    aborted_lines = {
        outcome.arguments
        for outcome in filterfalse(is_report, outcomes)
        if (outcome.procedure, outcome.status) == ("act_locally", "aborted")
    }
    return aborted_lines & {
        tuple(report.firing_reading.key)
        for report in filter(is_report, outcomes)
        if (report.procedure, report.arguments) in LOCAL_ACTION_REPORTS
        # An episode without a write replaces its archived keys with new ones, and must still act.
        and "have not triggered it" not in report.message
    }


def identify_action(outcome: firmdb.Outcome, procedure: str) -> tuple:
    return (*outcome.firing_reading.key, outcome.firing_reading.sampled_at, procedure)


def list_ended_failures(outcomes: list[firmdb.Outcome]) -> list[tuple]:
    """The actions that never committed in the episodes of the last line, which have all ended."""
    committed = {
        (outcome.parent_id, outcome.procedure)
        for outcome in outcomes
        if outcome.status == "committed"
    }
    failures = []
    for root in filterfalse(is_report, outcomes):
        if root.procedure != "check_line" or root.arguments[1] != len(LINES):
            continue
        if root.status == "committed":
            failures += [
                identify_action(root, procedure)
                for procedure in set(CHILD_PROCEDURES["check_line"])
                if (root.transaction_id, procedure) not in committed
            ]
        else:
            failures.append(identify_action(root, root.procedure))
    return failures


class ArchiveTestCase(ClusterTestCase):
    launcher: subprocess.Popen[str]
    unpacked_at: datetime
    data_format: int

    @classmethod
    def setUpClass(cls) -> None:
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.cluster_file = write_cluster_file(cls.directory, checkpoint_log_bytes=4096)
        unpack_data(os.environ["FIRMDB_DATA_ARCHIVE"], cls.directory)
        cls.unpacked_at = datetime.now(UTC)
        cls.data_format = read_data_format(cls.directory)

    def start_nodes(self) -> None:
        self.launcher = self.enterContext(start_cluster(EXECUTABLE, self.cluster_file))
        self.addCleanup(self.launcher.terminate)
        self.client = self.enterContext(firmdb.Client(self.cluster_file))

    def run_command(self, *arguments: str | Path) -> None:
        self.get_output(run_program(EXECUTABLE, *arguments, "-C", self.cluster_file))

    def query_rows(self, query: str) -> list[firmdb.Row]:
        return self.client.execute_sql(query, timeout=20).rows

    def wait_until(self, check: Callable[[], None]) -> None:
        """Repeats `check` until it raises no error, and raises its last error after a timeout."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return check()
            except (AssertionError, firmdb.Error):
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.1)

    def check_transfers(self, acknowledged_ids: list[int]) -> None:
        ledger = self.query_rows("SELECT site, id, target, amount FROM ledger")
        self.assertLessEqual(set(acknowledged_ids), {row[1] for row in ledger})
        expected = {(site, index): INITIAL_BALANCE for site in SITES for index in (0, 1)}
        for site, _, target, amount in ledger:
            expected[site, 0] -= amount
            expected[target, 1] += amount
        accounts = self.query_rows("SELECT site, id, balance FROM account WHERE id <> 2")
        self.assertEqual({(site, index): balance for site, index, balance in accounts}, expected)
        fee_total = self.query_rows("SELECT sum(balance) FROM account WHERE id = 2")
        self.assertEqual(fee_total, [(len(SITES) * INITIAL_BALANCE,)])

    def check_definitions_and_values(self) -> None:
        self.assertEqual(
            self.query_csv("SELECT * FROM sample WHERE site = 1"),
            [f"1,t,0.25,2020-01-02 03:04:05+00,00:00:01.5,{NOTE}"],
        )
        self.assertIn("violates", self.run_sql("-c", "CALL transfer(0, 0, 1, 2000000)").stderr)
        self.run_command("credentials", "issue", "--role=viewer")
        self.get_output(self.run_sql("--role=viewer", "-c", "SELECT * FROM account"))
        self.assertIn("denied", self.run_sql("--role=viewer", "-c", "SELECT * FROM sample").stderr)


class BackupTest(ArchiveTestCase):
    def test_restores_the_backup(self) -> None:
        shutil.rmtree(self.directory / "data")
        self.start_nodes()
        self.run_command("restore", self.directory / "backup")
        self.assertEqual(self.query_rows("SELECT balance FROM account"), [(INITIAL_BALANCE,)] * 9)
        self.check_definitions_and_values()


class UpgradeTest(ArchiveTestCase):
    def read_streams(self) -> dict[str, list]:
        streams = {}
        for site in SITES:
            for kind in ("changes", "outcomes"):
                follow_stream = getattr(self.client, f"follow_{kind}")
                with follow_stream(site, raise_on_silence=False) as tail:
                    end_sequence = tail.start_sequence
                with follow_stream(site, 0, raise_on_silence=False) as stream:
                    # A stream of format 2 starts at 0, and a later one at a random origin.
                    record_count = end_sequence - stream.start_sequence
                    streams[f"{kind} {site}"] = [next(stream) for _ in range(record_count)]
        return streams

    def check_outcomes(self, outcomes: list[firmdb.Outcome]) -> None:
        self.assertEqual(len({outcome.transaction_id for outcome in outcomes}), len(outcomes))
        children: dict[str | None, Counter[str]] = {}
        for outcome in outcomes:
            children.setdefault(outcome.parent_id, Counter())[outcome.procedure] += 1
        for outcome in outcomes:
            actual = children.get(outcome.transaction_id, Counter())
            procedures = CHILD_PROCEDURES.get(outcome.procedure, [])
            expected = Counter(procedures if outcome.status == "committed" else [])
            # A repeated check fires only the action that has failed, with its contingency.
            repeats = [Counter(act_locally=1), Counter(act_remotely=2)]
            if not (outcome.procedure == "check_line" and actual in repeats):
                self.assertEqual(actual, expected, outcome)
        committed_ids = [
            outcome.arguments[1]
            for outcome in outcomes
            if outcome.procedure == "transfer" and outcome.status == "committed"
        ]
        self.assertCountEqual(
            committed_ids, [row[0] for row in self.query_rows("SELECT id FROM ledger")]
        )

    def check_notices(self, home: int, records: list[firmdb.Outcome]) -> None:
        """Only an archived firing with witnesses is `outcome_unknown`: once, before its outcome."""
        for index, notice in enumerate(records):
            if notice.status != "outcome_unknown":
                continue
            self.assertEqual(notice.reason, "in_progress", notice)
            self.assertTrue(notice.rule or notice.parent_id, notice)
            self.assertLess(notice.deadline, self.unpacked_at, notice)
            self.assertTrue(list_written_sites(notice) - {home}, notice)
            are_later_records_notices = [
                record.status == "outcome_unknown"
                for record in records[index + 1 :]
                if record.transaction_id == notice.transaction_id
            ]
            self.assertEqual(are_later_records_notices, [False], notice)

    def check_settled(self) -> None:
        observed = json.loads((self.directory / "observed.json").read_text())
        self.assertEqual(self.query_rows("SELECT * FROM firmdb_locks"), [])
        self.check_transfers(observed["transfers"])
        streams = self.read_streams()
        for name, records in streams.items():
            self.assertGreater(len(observed[name]), 0)
            summaries = [summarize_record(record) for record in records]
            self.assertEqual(summaries[: len(observed[name])], observed[name])
        records = [record for site in SITES for record in streams[f"outcomes {site}"]]
        outcomes = [
            item for item in records if item.status != "outcome_unknown" and not is_report(item)
        ]
        for site in SITES:
            self.check_notices(site, streams[f"outcomes {site}"])
        self.check_outcomes(outcomes)
        # The archived firings are years past their deadlines.
        late = [outcome for outcome in outcomes if outcome.decided_at > outcome.deadline]
        self.assertLessEqual(
            {"charge_fee", "check_line", "act_locally"},
            {outcome.procedure for outcome in late},
        )

    def publish_samples_and_check_actions(self) -> None:
        for site in SITES:
            self.client.publish_readings(
                "flow", [(site, line, 1000, datetime.now(UTC)) for line in LINES]
            )
        streams = self.read_streams()
        outcomes = [record for site in SITES for record in streams[f"outcomes {site}"]]
        reports = Counter(
            (*report.firing_reading.key, report.procedure, report.arguments)
            for report in filter(is_report, outcomes)
        )
        if self.data_format < 5:
            self.assertEqual(set(reports.values()), {1})
        else:
            # An open episode retries every child. Each ended one reports its own failure.
            self.assertEqual({line for _, line, *_ in reports}, {len(LINES)})
            messages = Counter(report.message for report in filter(is_report, outcomes))
            self.assertEqual(set(messages.values()), {1})
            self.assertCountEqual(
                [
                    identify_action(report, report.procedure)
                    for report in filter(is_report, outcomes)
                ],
                list_ended_failures(outcomes),
            )
        abandoned_lines = list_abandoned_lines(outcomes)
        actions = self.query_rows("SELECT site, line, local_count, remote_count FROM action")
        self.assertEqual(len(actions), len(SITES) * len(LINES))
        for site, line, local_count, remote_count in actions:
            is_abandoned = (site, line) in abandoned_lines and line != RETRIED_LINE
            self.assertIn(local_count, (0, 1) if is_abandoned else (1,), (site, line))
            self.assertLessEqual(remote_count, 1, (site, line))

    def publish_sample_and_check_failure(self) -> None:
        self.client.publish_readings("flow", [(0, RETRIED_LINE, 1000, datetime.now(UTC))])
        self.assertIn(
            ("act_locally", "aborted", (0, RETRIED_LINE)),
            [
                (outcome.procedure, outcome.status, outcome.arguments)
                for outcome in self.read_streams()["outcomes 0"]
            ],
        )

    def check_same_streams(self, earlier_streams: dict[str, list]) -> dict[str, list]:
        """Returns the streams. Only reports may be appended: they follow their failures."""
        self.wait_until(self.check_settled)
        streams = self.read_streams()
        for name, earlier in earlier_streams.items():
            self.assertEqual(streams[name][: len(earlier)], earlier, name)
            self.assertEqual(list(filterfalse(is_report, streams[name][len(earlier) :])), [], name)
        return streams

    def check_digests(self) -> None:
        """The replicas have migrated their checkpoints at different log positions."""
        self.client.execute_sql("UPDATE action SET capacity = capacity", timeout=20)
        status = run_program(EXECUTABLE, "status", "--json", "-C", self.cluster_file)
        for node in json.loads(status.stdout)["nodes"]:
            self.assertGreater(node.get("metrics", {}).get("firmdb_digest_comparisons_total", 0), 4)
            self.assertEqual(node["metrics"]["firmdb_digest_mismatches_total"], 0, node["warnings"])

    def test_rejects_a_notice_for_a_firing_without_witnesses(self) -> None:
        deadline = datetime(2020, 1, 1, tzinfo=UTC)
        fields = ("act_remotely", (1, 0), 8, deadline, deadline, deadline, 0, None, [])
        records = [
            firmdb.Outcome(0, "id", status, "in_progress", "", "parent", "", *fields)
            for status in ("outcome_unknown", "aborted")
        ]
        self.check_notices(0, records)
        self.assertRaises(AssertionError, self.check_notices, 1, records)

    def test_settles_the_archived_transactions(self) -> None:
        self.start_nodes()
        self.wait_until(self.check_settled)
        self.assertCountEqual(
            [
                (path.parent.name, path.read_text().split(",")[0])
                for path in self.directory.glob("data/*/IDENTITY")
            ],
            [(f"node-{site}.{index}", "FirmDB format 5") for site in SITES for index in range(3)],
        )
        self.wait_until(self.check_digests)
        streams = self.read_streams()

        for replica in range(3):
            with self.subTest(leader=replica):
                for site in SITES:
                    self.run_command("transfer-leadership", f"--site={site}", f"--to={replica}")
                streams = self.check_same_streams(streams)

        with self.subTest("second restart"):
            self.launcher.terminate()
            self.launcher.wait()
            self.start_nodes()
            self.check_same_streams(streams)

        with self.subTest("each episode acts once, or reports its failure once"):
            self.wait_until(self.publish_sample_and_check_failure)
            self.client.execute_sql("UPDATE action SET capacity = 9", timeout=20)
            self.wait_until(self.publish_samples_and_check_actions)
            self.wait_until(self.check_settled)
            self.publish_samples_and_check_actions()

        self.wait_until(self.check_digests)
        self.check_definitions_and_values()
