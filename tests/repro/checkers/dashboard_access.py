"""Starts a cluster's dashboard, and reads it over HTTP or in headless Chromium."""

import contextlib
import importlib
import json
import urllib.error
import urllib.request
from collections.abc import Iterator
from typing import Any

from harness import Cluster, wait_until

PORT = 8080
URL = f"http://127.0.0.1:{PORT}/"
SCHEMA = "CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"


def insert_row(cluster: Cluster, site: int, key: int = 0) -> str:
    """Returns the id of a committed transaction whose home is `site`. Needs SCHEMA."""
    with cluster.connect_client(site) as client:
        return str(client.execute_sql("INSERT INTO t VALUES ($1, $2)", [site, key]).transaction_id)


class Dashboard:
    def __init__(self, cluster: Cluster) -> None:
        self.process = cluster.spawn_command("dashboard", "dashboard", "--port", str(PORT))
        if not wait_until(lambda: "Listening on" in (cluster.root / "dashboard.log").read_text(), 20):
            raise TimeoutError("the dashboard did not start")
        self.token = (cluster.root / "credentials/dashboard.token").read_text().strip()

    def fetch_json(self, path: str) -> Any:
        """Returns {"error": body} for an HTTP error status."""
        request = urllib.request.Request(f"{URL}api/{path}", headers={"Authorization": f"Bearer {self.token}"})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            return {"error": error.read().decode()}

    @contextlib.contextmanager
    def open_page(self) -> Iterator["Page"]:
        """Needs Debian's chromium-driver and python3-selenium."""
        webdriver = importlib.import_module("selenium.webdriver")
        options = webdriver.ChromeOptions()
        # The cases run as root, which Chromium's sandbox does not support.
        for argument in ("--headless", "--no-proxy-server", "--no-sandbox"):
            options.add_argument(argument)
        service = importlib.import_module("selenium.webdriver.chrome.service").Service("/usr/bin/chromedriver")
        with webdriver.Chrome(service=service, options=options) as browser:
            browser.get(URL)
            browser.find_element("id", "access-token").send_keys(self.token)
            yield Page(browser)


class Page:
    def __init__(self, browser: Any) -> None:
        self.browser = browser

    def get_text(self, element_id: str) -> str:
        return str(self.browser.execute_script("return document.getElementById(arguments[0]).textContent", element_id))

    def wait_for_text(self, element_id: str, expected: str) -> None:
        if not wait_until(lambda: expected in self.get_text(element_id), 15):
            raise TimeoutError(f"#{element_id} lacks {expected!r}: {self.get_text(element_id)!r}")

    def select_transaction(self, transaction_id: str) -> None:
        self.browser.execute_script(
            "document.getElementById('transaction-id').value = arguments[0];"
            "document.getElementById('lookup').requestSubmit()",
            transaction_id,
        )
