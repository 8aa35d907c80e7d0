"""Usage: mixed_cluster_load.py CLUSTER_FILE SITE

A client of either release. It transfers money, feeds the sensors of SITE, and follows a cursor.
Each input line overloads one more line for good, and is answered once transfers have committed.
At the end of the input it prints what it has observed.
"""

import contextlib
import itertools
import json
import os
import sys
import threading
import time
from datetime import UTC, datetime

from archive_cluster import LINES, SITES

import firmdb

TRANSFERS_PER_PHASE = 10


class Load:
    def __init__(self, cluster_file: str, site: int) -> None:
        self.client = firmdb.Client(cluster_file, site=site)
        self.site = site
        self.overload_count = 0
        self.is_stopping = False
        self.transfer_ids: list[int] = []
        self.streamed_ids: list[int] = []
        self.errors: list[str] = []

    def run_transfers(self) -> None:
        for transfer_id in itertools.count(self.site, len(SITES)):
            if self.is_stopping:
                return
            arguments = [self.site, transfer_id, (transfer_id // 3) % len(SITES), 1]
            with contextlib.suppress(firmdb.Error):
                self.client.call_procedure("transfer", arguments, timeout=20)
                self.transfer_ids.append(transfer_id)
            time.sleep(0.02)

    def publish_samples(self) -> None:
        while True:
            now = datetime.now(UTC)
            rows = [(self.site, line, 1000 * (line < self.overload_count), now) for line in LINES]
            with contextlib.suppress(firmdb.Error):
                self.client.publish_readings("flow", rows)
            time.sleep(0.1)

    def follow_ledger(self, changes: firmdb.Stream) -> None:
        try:
            for change in changes:
                self.streamed_ids.append(change.row[1])
                if len(self.streamed_ids) % 10 == 0:
                    with contextlib.suppress(firmdb.Error):
                        changes.acknowledge(change)
        except firmdb.Error as error:
            self.errors.append(repr(error))

    def run_phases(self) -> None:
        changes = self.client.follow_changes(
            self.site, cursor="bay", tables=["ledger"], raise_on_silence=False
        )
        threading.Thread(target=self.follow_ledger, args=(changes,), daemon=True).start()
        threading.Thread(target=self.publish_samples, daemon=True).start()
        transfers = threading.Thread(target=self.run_transfers, daemon=True)
        transfers.start()
        for _ in sys.stdin:
            self.overload_count += 1
            expected_count = len(self.transfer_ids) + TRANSFERS_PER_PHASE
            while len(self.transfer_ids) < expected_count:
                time.sleep(0.02)
            print("committed", flush=True)
        self.is_stopping = True
        transfers.join()
        while not self.errors and self.transfer_ids[-1] not in self.streamed_ids:
            time.sleep(0.02)


if __name__ == "__main__":
    load = Load(sys.argv[1], int(sys.argv[2]))
    load.run_phases()
    names = ("transfer_ids", "streamed_ids", "errors")
    print(json.dumps({name: getattr(load, name) for name in names}), flush=True)
    # The other threads never end.
    os._exit(0)
