"""A site ignores the resent request of a committed transaction whose record is evicted, although it keeps its status.

Trigger: a client's answers are lost while 24,000 minor calls abort with 900-byte messages. The link is then repaired.
Expected: the client's resent request is answered with the commit, seconds before its deadline.
Got: the call ends as outcome_unknown at its deadline, and get_outcome then reports the commit.
Control: the same loss for 5 s without the minor calls.
"""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import PromiseBroken, run_case

CALL_COUNT = 24_000
TIMEOUT_SECONDS = 25
SCHEMA = """
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE write_command(message text) LANGUAGE plpgsql AS $$ BEGIN
    IF message <> '' THEN RAISE EXCEPTION '%', message; END IF;
    INSERT INTO command VALUES (0, 1);
END $$"""


def list_udp_ports():
    tables = [table for name in ("udp", "udp6") if (table := Path("/proc/thread-self/net", name)).exists()]
    return {int(line.split()[1].split(":")[1], 16) for table in tables for line in table.read_text().splitlines()[1:]}


def check_answer(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    administrator = cluster.connect_client()
    administrator.apply_definitions(SCHEMA)
    known_ports = list_udp_ports()
    client = cluster.connect_client()
    (port,) = list_udp_ports() - known_ports
    time.sleep(1)
    script = "add table inet cuts\nadd chain inet cuts input { type filter hook input priority 0; }\n"
    subprocess.run(
        ["nft", "-f", "-"], input=f"{script}add rule inet cuts input udp dport {port} drop\n", text=True, check=True
    )
    start_time = time.monotonic()
    call = ThreadPoolExecutor().submit(
        client.call_procedure, "write_command", [""], timeout=TIMEOUT_SECONDS, criticality=15
    )
    time.sleep(5 if case.is_control else 2.5)
    if not administrator.execute_sql("SELECT id FROM command").rows:
        raise TimeoutError("the call did not commit during the loss")

    def call_and_abort(_):
        with contextlib.suppress(case.firmdb.AbortedError):
            administrator.call_procedure("write_command", ["m" * 900], timeout=5, criticality=0)

    list(ThreadPoolExecutor(16).map(call_and_abort, range(0 if case.is_control else CALL_COUNT)))
    cluster.repair_links()
    seconds_left = start_time + TIMEOUT_SECONDS - time.monotonic()
    if seconds_left < 3:
        raise TimeoutError(f"the machine is too slow: {seconds_left:.0f} s were left after the repair")
    if error := call.exception():
        status = administrator.get_outcome(error.transaction_id).status
        raise PromiseBroken(f"{seconds_left:.0f} s after the repair, the call raised {error!r}; get_outcome: {status}")


run_case(check_answer)
