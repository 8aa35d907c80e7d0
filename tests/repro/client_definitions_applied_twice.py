"""Every request is idempotent, so one apply_definitions call applies its script once.

Trigger: the replies to one client are lost for 3 s (request_timeout is 10 s), and meanwhile another client
applies 300 small scripts, such as one rule each.
Expected: the first client's script, which recreates a table, takes effect once.
Got: its retransmission is applied again, and destroys a row that was committed after the first application.
Control: the same loss with 100 other scripts.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import expect_equal, run_case, wait_until

SCRIPT = """DROP TABLE IF EXISTS setting;
            CREATE TABLE setting (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);"""


def list_udp_ports():
    tables = [Path("/proc/thread-self/net", name) for name in ("udp", "udp6")]
    return {
        int(line.split()[1].split(":")[1], 16)
        for table in tables
        if table.exists()
        for line in table.read_text().splitlines()[1:]
    }


def check_row_survives(case):
    cluster = case.start_cluster(site_count=1, replica_count=3)
    other = cluster.connect_client()
    other.apply_definitions("""
        CREATE TABLE flow (site int, id int, mw float8, at timestamptz, PRIMARY KEY (site, id))
            WITH (site_column = site, time_column = at, valid_for = '1 s');
        CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN PERFORM 1; END $$;""")
    known_ports = list_udp_ports()
    client = cluster.connect_client()
    (port,) = list_udp_ports() - known_ports
    time.sleep(1)

    def try_insert_row():
        try:
            return other.execute_sql("INSERT INTO setting VALUES (0, 1)")
        except case.firmdb.AbortedError:
            return None

    # The loss starts with the client's first large datagram, which has the script.
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""
        add table inet cuts
        add set inet cuts ports {{ type inet_service; flags dynamic; }}
        add chain inet cuts input {{ type filter hook input priority 0; }}
        add rule inet cuts input udp sport {port} udp length > 3000 add @ports {{ udp sport }}
        add rule inet cuts input udp dport @ports drop
    """,
    )
    start_time = time.monotonic()
    call = ThreadPoolExecutor().submit(client.apply_definitions, SCRIPT.ljust(4000))
    if not wait_until(try_insert_row, 2):
        raise TimeoutError("the script was not applied")
    for index in range(100 if case.is_control else 300):
        other.apply_definitions(
            f"CREATE RULE r{index} AS ON UPDATE TO flow WHERE NEW.id = {index} AND NEW.mw > 900 "
            "DO ALSO SELECT trigger_transaction(trip())"
        )
    time.sleep(max(0.0, start_time + 3 - time.monotonic()))
    cluster.repair_links()
    print(f"the loss took {time.monotonic() - start_time:.1f} s; the call's error: {call.exception()}")
    expect_equal("rows after a confirmed INSERT", other.execute_sql("SELECT * FROM setting").rows, [(0, 1)])


run_case(check_row_survives)
