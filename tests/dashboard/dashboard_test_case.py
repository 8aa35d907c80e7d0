"""Adds a dashboard to the test cluster."""

import time
from collections.abc import Callable

from cluster_test_case import TIMEOUT_SECONDS, ClusterTestCase


class DashboardTestCase(ClusterTestCase):
    port: int
    token: str

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        options = ["--port", "0", "--allow-host", "control.example"]
        match = cls.start_service(r"Listening on http://127\.0\.0\.1:(\d+)/", "dashboard", *options)
        cls.port = int(match[1])
        cls.token = (cls.directory / "credentials/dashboard.token").read_text().strip()

    def wait_for_text(self, expected: str, get_text: Callable[[], str]) -> str:
        end_time = time.monotonic() + TIMEOUT_SECONDS
        while expected not in (text := get_text()) and time.monotonic() < end_time:
            time.sleep(0.1)
        self.assertIn(expected, text)
        return text

    def execute_sql(self, script: str) -> None:
        self.get_output(self.run_sql("-c", script))
