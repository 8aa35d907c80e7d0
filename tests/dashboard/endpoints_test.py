"""Tests /metrics, the lookup and the limits of the HTTP server."""

import json
import re
import socket
from pathlib import Path

from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, run_program
from dashboard_test_case import DashboardTestCase

import firmdb

MANUAL = Path(__file__).parents[2] / "docs/monitoring.md"


class EndpointsTest(DashboardTestCase):
    def test_metrics_pass_promtool_and_match_the_manual(self) -> None:
        with firmdb.Client(self.cluster_file, site=2) as client:
            client.follow_changes(cursor="bay_1").close()
        self.execute_sql("INSERT INTO flow VALUES (1, 1, 1200, now())")
        self.run_sql("--site=1", "-c", "INSERT INTO feeder VALUES (1, 1, -1, '')")
        for sample in (
            'firmdb_transactions_total{site="1",replica="0",criticality="12",status="committed"} 1',
            'firmdb_node_is_leader{site="2",replica="0"} 1',
            'firmdb_cursor_lag_records{site="2",replica="0",cursor="bay_1"} 0',
            'reason="constraint_violation"} 1',
        ):
            text = self.wait_for_text(sample + "\n", lambda: self.send_request("/metrics")[1])
        self.get_output(run_program("promtool", "check", "metrics", stdin=text))
        exported = re.findall(r"(?m)^# HELP (\w+) (.*)\n# TYPE \w+ (\w+)", text)
        documented = re.findall(r"(?m)^\| `(\w+)` \| (.*) \| (\w+) \|", MANUAL.read_text())
        self.assertEqual(set(exported), set(documented))

    def test_lookup_without_a_record_claims_no_outcome(self) -> None:
        with firmdb.Client(self.cluster_file) as client:
            query_id = client.execute_sql("SELECT count(*) FROM feeder", timeout=1).transaction_id
        # The site reports no_effect once the query's deadline has passed.
        self.wait_for_text("no_effect", lambda: self.send_request(f"/api/timeline/{query_id}")[1])
        origin, deadline = (int(part, 16) for part in query_id.split("-"))
        for name, transaction_id in {
            "committed query": query_id,
            "mistyped origin": f"{origin ^ (1 << 20):x}-{deadline:x}",
            "mistyped deadline": f"{origin:x}-{deadline * 16:x}",
            "mistyped triggered id": "1000-abcdef",
        }.items():
            with self.subTest(name):
                timeline = json.loads(self.send_request(f"/api/timeline/{transaction_id}")[1])
                (transaction,) = timeline["transactions"]
                self.assertEqual(transaction["status"], "no_record")
                self.assertIn("the id is mistyped", transaction["message"])
                result = run_program(EXECUTABLE, "explain", "-C", self.cluster_file, transaction_id)
                self.assertEqual((result.returncode, result.stdout), (1, timeline["explanation"]))
                self.assertRegex(result.stdout, r"outcome +no_record\n.*the id is mistyped")

    def test_timeline_needs_the_access_token(self) -> None:
        with firmdb.Client(self.cluster_file) as client:
            client.execute_sql("INSERT INTO feeder VALUES (0, 4711)", timeout=20)
            call_id = client.call_procedure("add_load", [0, 4711, 1], timeout=20).transaction_id
        path = f"/api/timeline/{call_id}"
        self.wait_for_text("4711", lambda: self.send_request(path)[1])
        for headers in ({}, {"Authorization": "Bearer "}, {"Authorization": "Bearer " + "x" * 24}):
            for request_path in (path, "/api/timeline/recent"):
                self.assertEqual(self.send_request(request_path, headers=headers)[0], 403)
        self.assertEqual(self.send_request("/metrics", headers={})[0], 200)
        token_mode = (self.directory / "credentials/dashboard.token").stat().st_mode
        self.assertEqual(token_mode & 0o077, 0)

    def test_host_header_is_checked(self) -> None:
        for host, expected in {
            "localhost:80": 200,
            "[::1]:80": 200,
            "Control.Example": 200,
            "other.example": 403,
            "localhost.other.example": 403,
            "": 403,
        }.items():
            with self.subTest(host=host):
                self.assertEqual(self.send_request("/", headers={"Host": host})[0], expected)

    def test_invalid_requests_are_rejected(self) -> None:
        self.assertEqual(self.send_request("/", "POST")[0], 405)
        self.assertEqual(self.send_request("/", headers={"Content-Length": "1"})[0], 400)
        self.assertEqual(self.send_request("/", headers={"Cookie": "x" * 17_000})[0], 431)
        self.assertEqual(self.send_request("/cluster.toml")[0], 404)
        self.assertEqual(self.send_request("/api/timeline/xyz")[0], 400)

    def test_idle_connections_do_not_block_others_and_time_out(self) -> None:
        address = ("127.0.0.1", self.port)
        for _ in range(16):
            connection = self.enterContext(socket.create_connection(address, TIMEOUT_SECONDS))
        self.assertEqual(self.send_request("/api/state")[0], 200)
        self.assertEqual(connection.recv(1), b"")

    def test_port_in_use_is_reported(self) -> None:
        result = run_program(
            EXECUTABLE, "dashboard", "-C", self.cluster_file, f"--port={self.port}"
        )
        self.assertEqual(result.returncode, 1)
        self.assertIn(f"port {self.port}: Address already in use", result.stderr)
