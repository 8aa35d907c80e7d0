"""The state and the metrics of a site with two shards."""

import json

from dashboard_test_case import DashboardTestCase


class ShardedSiteTest(DashboardTestCase):
    shard_counts = (1, 2, 1)

    def describe_site(self) -> str:
        site = json.loads(self.send_request("/api/state")[1])["sites"][1]
        return f"{[node['name'] for node in site['nodes']]} has leader: {'leader' in site}"

    def test_site_has_a_leader_only_while_each_shard_has_one(self) -> None:
        self.wait_for_text("['1.0', '1-1.0'] has leader: True", self.describe_site)
        with self.pause_sites("1-1"):
            self.wait_for_text("has leader: False", self.describe_site)

    def test_only_its_samples_have_a_shard_label(self) -> None:
        for labels in ('"0",replica="0"', '"1",replica="0",shard="0"', '"1",replica="0",shard="1"'):
            sample = f"firmdb_node_is_leader{{site={labels}}} 1\n"
            self.wait_for_text(sample, lambda: self.send_request("/metrics")[1])
