"""A Python program publishes without waiting, and learns of every sample that was not stored."""

import os
import signal
import sys
from datetime import UTC, datetime, timedelta

from cluster_test_case import ClusterTestCase, run_program

import firmdb

EXITING_PROGRAM = """
import sys, firmdb
from datetime import UTC, datetime, timedelta
client = firmdb.Client(sys.argv[1])
now = datetime.now(UTC)
client.queue_readings("flow", [(2, line, 1.0, now) for line in range(10_000, 15_000)])
try:
    client.queue_readings("flow", [(2, 15_000, 1.0, now - timedelta(hours=1))])
except firmdb.PublishError as error:
    print(error, file=sys.stderr)
"""
WORKER_PROGRAM = """
import multiprocessing, sys, firmdb
from datetime import UTC, datetime

def queue_rows(first_line):
    global client
    client = firmdb.Client(sys.argv[1])
    lines = range(first_line, first_line + 10_000)
    client.queue_readings("flow", [(1, line, 1.0, datetime.now(UTC)) for line in lines])

if __name__ == "__main__":
    for index, method in enumerate(["fork", "forkserver", "spawn"]):
        context = multiprocessing.get_context(method)
        worker = context.Process(target=queue_rows, args=(100_000 + 10_000 * index,))
        worker.start()
        worker.join()
"""


def make_expired_row(line):
    return (0, line, 1.0, datetime.now(UTC) - timedelta(hours=1))


class FeedTest(ClusterTestCase):
    def setUp(self):
        self.client = self.enterContext(firmdb.Client(self.cluster_file, request_timeout=30))

    def test_blocking_call_raises_for_an_expired_row(self):
        rows = [make_expired_row(1), (0, 2, 1.0, datetime.now(UTC))]
        with self.assertRaisesRegex(firmdb.PublishError, "1 rows .* valid_for") as raised:
            self.client.publish_readings("flow", rows)
        result = raised.exception.result
        self.assertEqual(raised.exception.reason, "stale_reading")
        self.assertEqual((result, result.expired_count), (firmdb.PublishResult(1, 1, 0, 0), 1))

    def test_every_sample_of_a_loop_is_accepted_in_order(self):
        start_time = datetime.now(UTC) - timedelta(seconds=1)
        for frame in range(60):
            sampled_at = start_time + timedelta(seconds=frame / 60)
            for line in range(100, 130):
                self.client.queue_readings("flow", [(line % 3, line, float(frame), sampled_at)])
        # A blocking call follows the queued rows, or the site would ignore the last of those.
        self.client.publish_readings("flow", [(0, 129, 60.0, datetime.now(UTC))])
        self.assertEqual(self.client.flush_readings(), firmdb.PublishResult(1800, 0, 0, 0))
        self.assertEqual(self.client.flush_readings(), firmdb.PublishResult(0, 0, 0, 0))

    def test_queueing_does_not_wait_for_a_stopped_site(self):
        self.client.publish_readings("flow", [(0, 200, 1.0, datetime.now(UTC))])
        pattern = f"{self.cluster_file} --node 1.0"
        process_id = int(self.get_output(run_program("pgrep", "-f", pattern)))
        os.kill(process_id, signal.SIGSTOP)
        self.addCleanup(os.kill, process_id, signal.SIGCONT)
        self.client.queue_readings("flow", [(1, 200, 1.0, datetime.now(UTC))])
        with self.assertRaises(firmdb.PublishError) as raised:
            self.client.flush_readings()
        result = raised.exception.result
        self.assertEqual((result.unacknowledged_count, result.unreachable_sites), (1, (1,)))

    def test_later_call_reports_a_loss_once_and_queues_its_own_rows(self):
        queued_count = 0
        with self.assertRaises(firmdb.PublishError) as raised:
            self.client.queue_readings("flow", [make_expired_row(300)])
            while queued_count < 1000:
                self.client.publish_readings("flow", [(0, 301, 1.0, datetime.now(UTC))])
                queued_count += 1
                self.client.queue_readings("flow", [(0, 302, 1.0, datetime.now(UTC))])
        result = raised.exception.result
        self.assertEqual(result.expired_count, 1)
        accepted_count = result.accepted_count + self.client.flush_readings().accepted_count
        self.assertEqual(accepted_count, queued_count)

    def test_close_raises_for_the_last_rows(self):
        with (
            self.assertRaisesRegex(firmdb.PublishError, '"missing" does not exist'),
            firmdb.Client(self.cluster_file) as client,
        ):
            client.queue_readings("missing", [(0, 1)])

    def test_reordered_row_causes_a_warning(self):
        now = datetime.now(UTC)
        with (
            self.assertWarnsRegex(RuntimeWarning, "1 queued rows were ignored"),
            firmdb.Client(self.cluster_file) as client,
        ):
            rows = [(0, 400, 1.0, now), (0, 400, 2.0, now - timedelta(seconds=1))]
            client.queue_readings("flow", rows)

    def test_exit_without_close_delivers_the_rows_and_prints_the_loss(self):
        result = run_program(sys.executable, "-c", EXITING_PROGRAM, self.cluster_file)
        self.assertIn("1 rows were older than their table's valid_for", result.stderr)
        query = "SELECT count(*) FROM flow WHERE site = 2 AND line >= 10000"
        self.assertEqual(self.query_csv(query), ["5000"])

    def test_worker_process_delivers_its_rows(self):
        program = self.write_file("workers.py", WORKER_PROGRAM)
        self.get_output(run_program(sys.executable, program, self.cluster_file))
        self.assertEqual(sum(row[1] >= 100_000 for row in self.client.scan_table("flow")), 30_000)
