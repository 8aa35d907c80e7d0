"""The page and the metrics of a site with two shards."""

from browser_test_case import BrowserTestCase


class ShardedSiteTest(BrowserTestCase):
    shard_counts = (1, 2, 1)

    def test_card_shows_each_shard_and_one_without_a_leader(self) -> None:
        card = "#sites > :nth-child(2)"
        self.wait_for_markup(f"{card} > .nodes + .nodes", "1-1.0")
        self.wait_for_markup(card, "admitting all classes")
        with self.pause_sites("1-1"):
            self.wait_for_markup(card, "a shard has no leader")

    def test_only_its_samples_have_a_shard_label(self) -> None:
        for labels in ('"0",replica="0"', '"1",replica="0",shard="0"', '"1",replica="0",shard="1"'):
            sample = f"firmdb_node_is_leader{{site={labels}}} 1\n"
            self.wait_for_text(sample, lambda: self.send_request("/metrics")[1])
