"""While one site is down, the healthy sites can stop collecting blocks, so their memory and CPU use grow without
bound.

Promised: work that does not need a lost site continues; bounded checkpoints and memory.
Trigger: 1,500 transactions that write to a site are open when it stops, and home's leader changes before their
deadlines. The new leader keeps each aborted block until that site acknowledges it. Beyond 1,024 of them, home's
watermark stops until the site returns, which a destroyed site never does.
Expected: once idle, a healthy site drops the blocks of later transactions, as in the control with 300 transactions.
Got: it keeps all of them, outside any memory limit, and its leader scans them every 40 ms.
An argument sets the seconds of later load.
"""

import contextlib
import http.client
import re
import threading
import time
from pathlib import Path

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE cell (site integer PRIMARY KEY, v bigint) WITH (site_column = site);
CREATE PROCEDURE add_one(row_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE cell SET v = v + 1 WHERE site = row_site; END $$;
"""
DASHBOARD_PORT = 8099


def read_voted_block_count():
    connection = http.client.HTTPConnection("127.0.0.1", DASHBOARD_PORT, timeout=10)
    connection.request("GET", "/metrics")
    return int(
        float(re.search(r'firmdb_voted_blocks\{site="1".*\} (\S+)', connection.getresponse().read().decode())[1])
    )


def measure_cpu_percent(process):
    def read_ticks():
        return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]))

    first_ticks = read_ticks()
    time.sleep(3)
    return round((read_ticks() - first_ticks) / 3)


def count_kept_blocks(case):
    cluster = case.start_cluster(site_count=4, replica_count=1)
    cluster.spawn_command("dashboard", "dashboard", "--port", str(DASHBOARD_PORT))
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)

    def write_row(site, criticality=15):
        with contextlib.suppress(case.firmdb.Error):
            client.call_procedure("add_one", [site], timeout=15, criticality=criticality)

    # The lock keeps the transactions open, in place of a wide-area delay and a high rate.
    holder = client.begin_transaction(timeout=14, criticality=15)
    holder.execute_sql("SELECT * FROM cell WHERE site = 3")
    threads = [
        threading.Thread(target=write_row, args=(3, index % 16)) for index in range(300 if case.is_control else 1500)
    ]
    for thread in threads:
        thread.start()
        time.sleep(0.001)
    cluster.kill_nodes((3, 0))
    cluster.kill_nodes((0, 0))
    cluster.start_nodes((0, 0))
    for thread in threads:
        thread.join()
    write_count, end_time = 0, time.monotonic() + float(case.arguments[0] if case.arguments else 5)
    while time.monotonic() < end_time:
        write_row(1)
        write_count += 1
    cpu_percent = measure_cpu_percent(cluster.processes[1, 0])
    block_count = read_voted_block_count()
    summary = (
        f"after {write_count} later writes, the idle site 1 keeps {block_count} blocks and uses {cpu_percent}% of a CPU"
    )
    if block_count > write_count / 2:
        raise PromiseBroken(summary)
    return summary


run_case(count_kept_blocks)
