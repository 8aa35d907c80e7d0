"""A running client, after its cluster file has changed."""

import contextlib
import os
import re
import signal
import time
from datetime import UTC, datetime

from cluster_test_case import TIMEOUT_SECONDS, ClusterTestCase, run_program

import firmdb


def add_replicas(text: str, port: int) -> str:
    return re.sub(rf'"([\d.]+):{port}"', r'\g<0>, "\1:7420", "\1:7421"', text)


class ClusterFileReloadTest(ClusterTestCase):
    def test_file_without_a_site_is_ignored(self) -> None:
        with firmdb.Client(self.cluster_file, site=2) as client:
            text = self.cluster_file.read_text()
            self.addCleanup(self.cluster_file.write_text, text)
            start, end = text.rindex("[[sites]]"), text.index("[process]")
            for _ in range(2):
                self.cluster_file.write_text(text[:start] + text[end:])
                # The client checks the file once a second.
                time.sleep(2)
            self.assertEqual(client.execute_sql("SELECT 1", timeout=20).rows, [(1,)])

    def test_other_replica_count_is_ignored_however_often_it_is_saved(self) -> None:
        text = self.cluster_file.read_text()
        self.addCleanup(self.cluster_file.write_text, text)
        with firmdb.Client(self.cluster_file) as client:
            for _ in range(2):
                self.cluster_file.write_text(add_replicas(text.replace(":7400", ":7410"), 7410))
                time.sleep(2)
            self.assertEqual(client.execute_sql("SELECT 1", timeout=20).rows, [(1,)])

    def test_valid_file_is_adopted_after_a_rejected_one_with_an_extra_site(self) -> None:
        text = self.cluster_file.read_text()
        last_site = text[text.rindex("[[sites]]") : text.index("[process]")]
        rejected_text = add_replicas(text, 7402).replace(":7401", ":7411")
        client_file = self.write_file(
            "client.toml",
            last_site.replace(":7402", ":7403").join(
                [rejected_text[: rejected_text.index("[process]")], text[text.index("[process]") :]]
            ),
        )
        with firmdb.Client(client_file) as client:
            client_file.write_text(text)
            end_time = time.monotonic() + TIMEOUT_SECONDS
            while True:
                try:
                    client.publish_readings("flow", [(1, 1, 1.0, datetime.now(UTC))])
                    break
                except firmdb.Error:
                    self.assertLess(time.monotonic(), end_time, "site 1 stays unreachable")

    def test_file_with_the_initial_sites_is_adopted_once_no_node_answers(self) -> None:
        with firmdb.Client(self.cluster_file, site=1) as writer:
            result = writer.execute_sql("INSERT INTO feeder VALUES (1, 1)", timeout=20)
        text = self.cluster_file.read_text()
        text = text[: text.rindex("[[sites]]")] + text[text.index("[process]") :]
        client_file = self.write_file("two_sites.toml", text.replace(":7401", ":7411"))
        process_id = int(run_program("pgrep", "-f", f"{self.cluster_file} --node 0.0").stdout)
        with firmdb.Client(client_file) as client:
            client_file.write_text(text)
            self.addCleanup(os.kill, process_id, signal.SIGCONT)
            os.kill(process_id, signal.SIGSTOP)
            end_time = time.monotonic() + TIMEOUT_SECONDS
            while True:
                with contextlib.suppress(firmdb.Error):
                    self.assertEqual(client.get_outcome(result.transaction_id).status, "committed")
                    break
                self.assertLess(time.monotonic(), end_time, "site 1 stays unreachable")
