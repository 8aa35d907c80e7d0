"""A site's card shows its active version and its refusals."""

from browser_test_case import BrowserTestCase

CARD = "#sites > :first-child"
ADD_REFUSALS = """
    const fetchResponse = window.fetch;
    window.fetch = async (path, options) => {
        const response = await fetchResponse(path, options);
        if (path !== "api/state") {
            return response;
        }
        const state = await response.json();
        state.history.at(-1).refusals = { 0: { criticality: 3, has_readings: true } };
        return Response.json(state);
    };"""


class SiteCardTest(BrowserTestCase):
    def test_card_and_header_show_refusals_below_the_admission_level(self) -> None:
        self.wait_for_markup(CARD, "admitting all classes")
        self.browser.execute_script(ADD_REFUSALS)
        self.wait_for_markup(CARD, "refused work up to criticality 3 and readings")
        self.wait_for_markup("#health", "shedding")
        self.assertNotIn("admitting all classes", self.get_markup(CARD))
        self.assertIn("admitting all classes", self.get_markup("#sites > :last-child"))


class UnfinalizedClusterTest(BrowserTestCase):
    """A cluster without definitions has not activated the version of its build."""

    schema = "SHOW criticality"

    def test_card_shows_the_active_version(self) -> None:
        self.wait_for_markup(CARD, "version 7, nodes support ")
