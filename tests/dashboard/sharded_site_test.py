"""The page and the metrics of a site with two shards."""

import re
from pathlib import Path

from browser_test_case import BrowserTestCase

MANUAL = Path(__file__).resolve().parents[2] / "docs/monitoring.md"
LEADER_ALERT = (
    r"count by \((.*)\) \(firmdb_node_up\) unless on \(\1\) \(firmdb_node_is_leader == 1\)"
)


def group_samples(metrics: str, sample_pattern: str, label_names: list[str]) -> set[tuple]:
    samples = [
        dict(re.findall(r'(\w+)="(\d+)"', text)) for text in re.findall(sample_pattern, metrics)
    ]
    return {tuple(labels.get(name) for name in label_names) for labels in samples}


class ShardedSiteTest(BrowserTestCase):
    shard_counts = (1, 2, 1)

    def test_card_shows_each_shard_and_one_without_a_leader(self) -> None:
        card = "#sites > :nth-child(2)"
        self.wait_for_markup(f"{card} > .nodes + .nodes", "1-1.0")
        self.wait_for_markup(card, "admitting all classes")
        with self.pause_sites("1-1"):
            self.wait_for_markup(card, "a shard has no leader")

    def test_warning_voters_and_alert_name_the_shard(self) -> None:
        label_names = re.search(LEADER_ALERT, MANUAL.read_text())[1].split(", ")
        self.wait_for_markup("#health", "healthy")
        with self.pause_sites("1"):
            self.wait_for_markup("#warnings", "shard 0 of site 1 has no leader")
            self.wait_for_markup("#sites", "shard 0: voters unknown")
            self.wait_for_markup("#sites", "shard 1: voters 0")
            metrics = self.send_request("/metrics")[1]
        groups = group_samples(metrics, r"firmdb_node_up{(.*)}", label_names)
        leaders = group_samples(metrics, r"firmdb_node_is_leader{(.*)} 1", label_names)
        self.assertIn(("1", "0"), groups - leaders)

    def test_only_its_samples_have_a_shard_label(self) -> None:
        for labels in ('"0",replica="0"', '"1",replica="0",shard="0"', '"1",replica="0",shard="1"'):
            sample = f"firmdb_node_is_leader{{site={labels}}} 1\n"
            self.wait_for_text(sample, lambda: self.send_request("/metrics")[1])
