"""A site refuses the clients beyond max_client_count, and says why."""

import time

from cluster_test_case import TIMEOUT_SECONDS, ClusterTestCase

import firmdb

MAX_CLIENT_COUNT = 8


class ClientLimitTest(ClusterTestCase):
    engine_options = f"max_client_count = {MAX_CLIENT_COUNT}"

    def test_refusal_names_the_limit_and_ends_when_a_client_leaves(self):
        clients = []
        with self.assertRaisesRegex(firmdb.Error, r"site 1 .* max_client_count \(8\)") as raised:
            for _ in range(MAX_CLIENT_COUNT + 1):
                clients.append(firmdb.Client(self.cluster_file, site=1))
        self.assertEqual(raised.exception.reason, "limit_exceeded")
        self.assertEqual(clients[-1].execute_sql("SELECT 1").rows, [(1,)])

        clients.clear()
        end_time = time.monotonic() + TIMEOUT_SECONDS
        while not clients and time.monotonic() < end_time:
            try:
                clients.append(firmdb.Client(self.cluster_file, site=1))
            except firmdb.Error:
                time.sleep(0.1)
        self.assertEqual(clients[0].execute_sql("SELECT 1").rows, [(1,)])
