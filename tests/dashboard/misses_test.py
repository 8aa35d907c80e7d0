"""Tests the live page while the top class misses."""

from browser_test_case import UPDATED_TIME, BrowserTestCase

LIST_CLIPPED_ELEMENTS = """
    return [...document.querySelectorAll("html, section, #warnings, td")]
        .filter((element) => element.scrollWidth > element.clientWidth ||
            (innerWidth <= 1000 && element.id && element.scrollHeight > element.clientHeight))
        .map((element) => element.outerHTML.slice(0, 80))"""


class MissesTest(BrowserTestCase):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        script = """
            INSERT INTO feeder VALUES (0, 1, 0, '');
            CREATE RULE adjust AS ON UPDATE TO flow WHERE NEW.mw <> 0
            DO ALSO SELECT trigger_transaction(add_load(0, 1, NEW.mw::bigint),
                criticality => 15, deadline => '20s', repeat => 'once')"""
        result = cls.run_sql("-c", script)
        assert result.returncode == 0, result.stderr

    def fire_failing_action(self, site: int, line: int) -> None:
        self.execute_sql(f"INSERT INTO flow VALUES ({site}, {line}, -100, now())")

    def test_abort_at_another_site_replaces_a_commit(self) -> None:
        self.execute_sql("INSERT INTO flow VALUES (1, 1, 1, now())")
        self.wait_for_markup("#timeline", "committed at")
        self.wait_for_markup("#lookup-status", " s ago")
        self.assertRegex(self.get_markup("#lookup-status"), r"Decided [-\d]+ [:.\d]+ UTC")
        self.wait_for_markup("#health", "healthy")
        self.fire_failing_action(site=2, line=1)
        self.wait_for_markup("#health", "failing")
        self.wait_for_markup("#warnings", "criticality 15 is")
        self.wait_for_markup("#lookup-status", "1 missed at criticality 15")
        self.wait_for_markup("#timeline", "aborted (constraint_violation)")

    def test_focus_and_selection_survive_refreshes(self) -> None:
        self.fire_failing_action(site=0, line=2)
        self.wait_for_markup("#timeline", "site 0, criticality 15")
        button = self.browser.find_element("css selector", "#timeline button")
        expected_id = button.text
        self.browser.execute_script("arguments[0].focus()", button)
        self.fire_failing_action(site=1, line=2)
        self.wait_for_changes(UPDATED_TIME, 3)
        self.assertEqual(self.browser.switch_to.active_element.text, expected_id)
        self.browser.execute_script("arguments[0].blur()", button)
        self.wait_for_markup("#timeline", "site 1, criticality 15")

        self.browser.execute_script("getSelection().selectAllChildren(window.classes.rows[0])")
        expected_text = self.browser.execute_script("return `${getSelection()}`")
        self.assertIn("15", expected_text)
        self.fire_failing_action(site=2, line=2)
        self.wait_for_markup("#classes", "paused")
        self.assertEqual(self.browser.execute_script("return `${getSelection()}`"), expected_text)
        self.browser.execute_script("getSelection().empty()")
        self.wait_for_markup("#classes:not(.paused)", "15")

    def test_shedding_without_misses_is_not_healthy(self) -> None:
        # Real shedding depends on the machine's speed, so this edits the polled state.
        health, warning = self.browser.execute_script("""
            const { renderHealth } = await import("./health.js");
            const state = await (await fetch("api/state")).json();
            state.sites.forEach((site, index) => {
                Object.assign(site, { leader: 0, admission_level: 4 * index });
            });
            renderHealth({ ...state, health: "healthy", history: [] });
            return [window.health.textContent, window.warnings.firstChild.textContent]""")
        self.assertEqual(health, "shedding")
        self.assertEqual(warning, "shedding at 2 of 3 sites, below criticality 8")

    def test_nothing_is_clipped_at_any_width(self) -> None:
        for criticality in range(1, 9):
            script = f"SET criticality = {criticality}; INSERT INTO feeder VALUES (0, 2, -1, '')"
            self.run_sql("-c", script)
        self.fire_failing_action(site=0, line=3)
        self.wait_for_markup("#warnings", "criticality 8 is 0.0% on time")
        self.addCleanup(self.browser.execute_cdp_cmd, "Emulation.clearDeviceMetricsOverride", {})
        for width in (320, 390, 768, 1024, 1440):
            with self.subTest(width=width):
                metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
                self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
                self.assertEqual(self.browser.execute_script(LIST_CLIPPED_ELEMENTS), [])
