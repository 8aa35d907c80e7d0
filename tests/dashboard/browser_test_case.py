"""Opens the test cluster's dashboard in headless Chromium."""

import os
import time

from cluster_test_case import TIMEOUT_SECONDS
from dashboard_test_case import DashboardTestCase
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

UPDATED_TIME = "#summary > :last-child"


class BrowserTestCase(DashboardTestCase):
    browser: webdriver.Chrome

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        options = webdriver.ChromeOptions()
        options.add_argument("--headless")
        options.add_argument("--no-proxy-server")
        options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
        if os.geteuid() == 0:
            # Chromium's sandbox does not support root.
            options.add_argument("--no-sandbox")
        cls.browser = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)
        cls.addClassCleanup(cls.browser.quit)

    def setUp(self) -> None:
        self.browser.get(f"http://127.0.0.1:{self.port}/")
        field = self.browser.find_element("id", "access-token")
        field.clear()
        field.send_keys(self.token)

    def get_markup(self, selector: str) -> str:
        script = "return document.querySelector(arguments[0])?.outerHTML ?? ''"
        return str(self.browser.execute_script(script, selector))

    def wait_for_markup(self, selector: str, expected: str) -> None:
        self.wait_for_text(expected, lambda: self.get_markup(selector))

    def wait_for_changes(self, selector: str, change_count: int) -> None:
        versions: set[str] = set()
        end_time = time.monotonic() + TIMEOUT_SECONDS
        while len(versions) <= change_count:
            self.assertLess(time.monotonic(), end_time, f"{selector} stopped changing")
            versions.add(self.get_markup(selector))
            time.sleep(0.1)

    def select_transaction(self, transaction_id: str) -> None:
        field = self.browser.find_element("id", "transaction-id")
        field.clear()
        field.send_keys(transaction_id + "\n")
