"""Adds a dashboard to the test cluster."""

import os
import re
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from typing import Any

from cluster_test_case import TIMEOUT_SECONDS, ClusterTestCase, run_program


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

    @contextmanager
    def pause_sites(self, site_pattern: str) -> Iterator[None]:
        processes = self.get_output(run_program("pgrep", "-af", str(self.cluster_file)))
        with ExitStack() as stack:
            for process_id in re.findall(rf"(?m)^(\d+) .*--node {site_pattern}\.0", processes):
                os.kill(int(process_id), signal.SIGSTOP)
                stack.callback(os.kill, int(process_id), signal.SIGCONT)
            yield

    def send_request(self, path: str, method: str = "GET", **options: Any) -> tuple[int, str]:
        options.setdefault("headers", {"Authorization": f"Bearer {self.token}"})
        with closing(HTTPConnection("127.0.0.1", self.port, TIMEOUT_SECONDS)) as connection:
            connection.request(method, path, **options)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def execute_sql(self, script: str) -> None:
        self.get_output(self.run_sql("-c", script))
