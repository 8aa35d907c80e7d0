"""One large child of criticality 0 blocks a 10 Mbit/s link for good, also after restarts.

Trigger: each link to site 0 carries 10 Mbit/s. One call at site 1 triggers a child with site => 0 and
a 400 KB argument, which is within the limit and needs 0.35 s on that link. Needs tc with htb.
Expected: the child has an outcome by its 3 s deadline, and afterwards critical calls over the link commit.
Got: the handoff outranks all requests, expires after 200 ms and is sent again every 100 ms without end. It never
arrives and the link stays full, so the critical calls fail. The firing is in the log, so a restart does not help.
Control: an argument of 40 KB.
"""

import subprocess
import time
from collections import Counter

from checkers.links import limit_links
from harness import PromiseBroken, run_case

SCHEMA = """
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE TABLE report (site integer PRIMARY KEY, byte_count integer) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0;
    END $$;
CREATE PROCEDURE store_report(body text) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO report VALUES (0, length(body));
    END $$;
CREATE PROCEDURE send_report(body text) LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(store_report(body), site => 0);
END $$;
"""


def count_results(case, client):
    results = Counter()
    for _ in range(20):
        time.sleep(0.05)
        try:
            client.call_procedure("shed_load", [], timeout=0.3, criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[error.reason] += 1
    return results


def check_promise(case):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.start_cluster()
    client = cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1000000)")
    limit_links(cluster, [1, 2], 0, "10mbit")
    time.sleep(1)
    client.call_procedure("send_report", ["x" * (40_000 if case.is_control else 400_000)], timeout=3, criticality=0)
    time.sleep(8)
    before = count_results(case, client)
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*cluster.nodes)
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not restart")
    time.sleep(3)
    after = count_results(case, client)
    outcomes = (
        cluster.connect_client(0)
        .execute_sql("SELECT status FROM firmdb_transactions WHERE site = 0 AND procedure_name = 'store_report'")
        .rows
    )
    summary = (
        f"the child's outcomes: {outcomes}; critical calls 5 s after its deadline: {dict(before)}; "
        f"after a restart of all nodes: {dict(after)}"
    )
    if not outcomes or min(before["committed"], after["committed"]) < 10:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)
