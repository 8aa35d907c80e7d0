"""A running client, after its cluster file has changed."""

import time

from cluster_test_case import ClusterTestCase

import firmdb


class ClusterFileReloadTest(ClusterTestCase):
    def test_file_without_a_site_is_ignored(self) -> None:
        with firmdb.Client(self.cluster_file, site=2) as client:
            text = self.cluster_file.read_text()
            start, end = text.rindex("[[sites]]"), text.index("[process]")
            for _ in range(2):
                self.cluster_file.write_text(text[:start] + text[end:])
                # The client checks the file once a second.
                time.sleep(2)
            self.assertEqual(client.execute_sql("SELECT 1", timeout=20).rows, [(1,)])
