"""docs/transactions.md, Deadlines: a transaction is refused only if its votes cannot arrive by the control point. A
shard without a leader must not stop the work that needs only healthy shards.

Trigger: sites 0, 1 and 2 are 4 ms apart, and site 3 is 100 ms away. Site 1 has two shards, of which the first is
paused. A client of site 0 trips breakers at sites 0 and 2, with a deadline of 100 ms.
Expected: the trips commit, with site 2 and the running shard of site 1 as witnesses.
Got: every trip is refused with deadline_missed, because site 0 has chosen site 3 as a witness.
Control: the second shard of site 1 is paused instead.
"""

import os
import signal
import time
from collections import Counter
from pathlib import Path

from checkers.cluster_support import DEFAULT_SETTINGS, ShardedCluster
from harness import Case, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 4, 4, 100], [4, 0, 4, 100], [4, 4, 0, 100], [100, 100, 100, 0]]\n"
SCHEMA = """
CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site IN (0, 2);
END $$;
"""


def find_child_process(parent_id: int, node: str) -> int:
    return next(
        int(child_id)
        for children in Path(f"/proc/{parent_id}/task").glob("*/children")
        for child_id in children.read_text().split()
        if node in Path(f"/proc/{child_id}/cmdline").read_text().split("\0")
    )


def check_witnesses(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 2, 1, 1], [1, 1, 1, 1], DEFAULT_SETTINGS.split("[engine]")[0] + NETWORK)
    supervisor = cluster.spawn_command("up", "up", "--gateway-port", 0, "--dashboard-port", 0)
    cluster.require_ready()
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0), (2, 0)")
    time.sleep(1)
    node_id = find_child_process(supervisor.pid, "1-1.0" if case.is_control else "1.0")
    os.kill(node_id, signal.SIGSTOP)
    time.sleep(1)
    counts: Counter[str] = Counter()
    message = ""
    for _ in range(30):
        try:
            client.call_procedure("trip_line", [], timeout=0.1, criticality=15)
            counts["committed"] += 1
        except case.firmdb.Error as error:
            counts[error.reason] += 1
            message = str(error)
        time.sleep(0.1)
    os.kill(node_id, signal.SIGCONT)
    if counts["committed"] < 15:
        raise PromiseBroken(f"trips between healthy sites ended as {dict(counts)}: {message}")
    return f"trips ended as {dict(counts)}"


run_case(check_witnesses)
