"""Tests the live page in headless Chromium."""

import re
import subprocess

from browser_test_case import UPDATED_TIME, BrowserTestCase
from cluster_test_case import EXECUTABLE

TRANSACTION_ID_PATTERN = r"[0-9a-f]{8,}-[0-9a-f]+"


class BrowserTest(BrowserTestCase):
    def test_action_appears_and_names_stay_text(self) -> None:
        self.execute_sql("""
            CREATE RULE "<em>high</em>" AS ON UPDATE TO flow WHERE NEW.line = 5
            DO ALSO SELECT trigger_transaction(add_load(1, 5, 1),
                criticality => 15, deadline => '20s');
            INSERT INTO flow VALUES (2, 5, 1, now())""")
        self.wait_for_markup("#classes tr:first-child", "100.0%")
        self.wait_for_markup("#timeline", "flow → rule &lt;em&gt;high&lt;/em&gt; → add_load")
        self.wait_for_markup("#timeline", "site 2, criticality 15")
        self.wait_for_markup("#timeline", "committed at")
        self.assertEqual(self.get_markup("em"), "")
        for chart in ("on-time", "slack", "age"):
            self.wait_for_markup(f"#{chart}-chart path:last-child", 'd="M')
        self.wait_for_markup(".site:nth-child(3)", "no reading for")

    def test_failure_appears_by_class_and_by_id(self) -> None:
        result = self.run_sql("-c", "SET criticality = 3; INSERT INTO feeder VALUES (0, 1, -1, '')")
        self.wait_for_markup("#classes", "constraint_violation&nbsp;1")
        self.assertRegex(self.get_markup("#classes"), r">3</td><td[^>]*>[^<]*</td><td[^>]*>0\.0%")
        transaction_id = re.findall(TRANSACTION_ID_PATTERN, result.stderr)[0]
        self.select_transaction(transaction_id)
        self.wait_for_markup("#explanation", f"transaction {transaction_id} at site 0")
        self.select_transaction("8000000000001000-1")
        self.wait_for_markup("#timeline", "no_record (nothing was written or fired under this id")
        self.select_transaction("not an id")
        self.wait_for_markup("#timeline", "two hexadecimal numbers")

    def test_paused_node_is_visible_and_its_lookup_refreshes(self) -> None:
        result = self.run_sql("--site=1", "-c", "INSERT INTO feeder VALUES (1, 1, -1, '')")
        transaction_id = re.findall(TRANSACTION_ID_PATTERN, result.stderr)[0]
        with self.pause_sites("1"):
            self.wait_for_markup(".site:nth-child(2) .node", "unreachable")
            self.wait_for_markup("#health", "unavailable")
            self.wait_for_markup("#warnings", "site 1 has no leader")
            self.select_transaction(transaction_id)
            self.wait_for_markup("#timeline:not(:has(.track))", "site")
        self.wait_for_markup("#timeline", "aborted (constraint_violation)")
        self.wait_for_markup("#health", "healthy")

    def test_selection_clears_the_previous_result(self) -> None:
        result = self.run_sql("-c", "INSERT INTO feeder VALUES (0, 2, 1, ''), (0, 2, 1, '')")
        self.select_transaction(re.findall(TRANSACTION_ID_PATTERN, result.stderr)[0])
        self.wait_for_markup("#timeline", "duplicate_key")
        self.wait_for_markup("#lookup-status", "Decided")
        markup = self.browser.execute_script("""
            document.getElementById("transaction-id").value = "8000000000001000-1";
            document.getElementById("lookup").requestSubmit();
            return ["timeline", "explanation", "lookup-status"]
                .map((id) => document.getElementById(id).textContent).join("");""")
        self.assertEqual(markup, "Waiting for the outcome.")

    def test_decision_time_appears_with_its_timeline(self) -> None:
        result = self.run_sql("-c", "INSERT INTO feeder VALUES (0, 3, 1, ''), (0, 3, 1, '')")
        transaction_id = re.findall(TRANSACTION_ID_PATTERN, result.stderr)[0]
        self.wait_for_markup("#sites", "Site 2")
        self.select_transaction("not an id")
        self.wait_for_markup("#timeline", "two hexadecimal numbers")
        self.wait_for_markup("#lookup-status:empty", "lookup-status")
        self.browser.execute_script("""
            new MutationObserver(() => {
                if (document.querySelector("#timeline .track")) {
                    window.firstStatus ??= document.getElementById("lookup-status").textContent;
                }
            }).observe(document.getElementById("timeline"), { childList: true, subtree: true });""")
        self.select_transaction(transaction_id)
        self.wait_for_markup("#timeline", transaction_id)
        self.assertIn("Decided", self.browser.execute_script("return window.firstStatus"))

    def test_unanswered_request_marks_the_page_before_its_timeout(self) -> None:
        self.wait_for_markup("#sites", "Site 2")
        # This request never ends, not even by its timeout.
        self.browser.execute_script("window.fetch = () => new Promise(() => {})")
        self.wait_for_markup(".disconnected #health", "no connection")

    def test_updated_time_stops_when_no_node_answers(self) -> None:
        self.execute_sql("INSERT INTO flow VALUES (0, 7, 1, now())")
        self.wait_for_changes(UPDATED_TIME, 2)
        with self.pause_sites("[0-2]"):
            self.wait_for_markup("#summary > :nth-child(2)", "0 / 3")
            expected = self.get_markup(UPDATED_TIME)
            self.wait_for_changes("#sites", 2)
            self.assertEqual(self.get_markup(UPDATED_TIME), expected)
        self.wait_for_changes(UPDATED_TIME, 1)

    def test_unachievable_rule_deadline_is_a_warning(self) -> None:
        self.execute_sql("""
            CREATE PROCEDURE act_at_once() LANGUAGE plpgsql AS $$ BEGIN
                PERFORM trigger_transaction(add_load(1, 6, 1),
                    coupling => 'immediate', deadline => '100us');
            END $$;
            CREATE RULE too_short AS ON UPDATE TO flow WHERE NEW.line = 6
            DO ALSO SELECT trigger_transaction(act_at_once(), deadline => '20s');
            INSERT INTO flow VALUES (0, 6, 1, now())""")
        self.wait_for_markup("#warnings", "rule too_short at site 0")

    def test_lost_connection_is_visible(self) -> None:
        command = [EXECUTABLE, "dashboard", "-C", str(self.cluster_file), "--port=0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout
                self.browser.get(process.stdout.readline().split()[2])
                self.wait_for_markup("#sites", "Site 2")
            finally:
                process.terminate()
        self.assertEqual(process.returncode, 0)
        self.wait_for_markup(".disconnected #health", "no connection")
        self.wait_for_markup("#timeline", "No connection to the dashboard.")

    def test_wrong_token_differs_from_none(self) -> None:
        field = self.browser.find_element("id", "access-token")
        for token in ("guess", "\u043a\u043b\u044e\u0447"):
            field.clear()
            self.select_transaction("1-1")
            self.wait_for_markup("#timeline", ">timelines need the access token")
            field.send_keys(token)
            self.wait_for_markup("#timeline", "the token is wrong")

    def test_transaction_id_fits_a_phone(self) -> None:
        metrics = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        self.addCleanup(self.browser.execute_cdp_cmd, "Emulation.clearDeviceMetricsOverride", {})
        self.select_transaction("8000000000001000-8000000000000")
        field = self.browser.find_element("id", "transaction-id")
        self.assertLessEqual(field.get_property("scrollWidth"), field.get_property("clientWidth"))
