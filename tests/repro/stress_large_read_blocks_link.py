"""One read of criticality 0 blocks a 40 Mbit/s link for criticality 15 until its timeout.

Trigger: the link from site 1 to site 0 carries 40 Mbit/s. Site 0 runs one count(*) at criticality 0 over
1.8 MB of rows at site 1, which need 0.4 s on that link. Needs tc with htb.
Expected: the query ends in about a second, and critical calls from site 1 that write at site 0 keep committing.
Got: the reply outranks all requests, expires after 200 ms and is sent again every 100 ms. So it never arrives, and
the critical calls fail for the query's whole timeout.
Control: the query reads a tenth of the rows.
"""

import subprocess
import threading
import time
from collections import Counter

from checkers.links import limit_links
from harness import PromiseBroken, run_case

ROW_COUNT = 15_000
QUERY_TIMEOUT = 10
SCHEMA = """
CREATE TABLE asset (site integer, id integer, description text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0;
    END $$;
CREATE PROCEDURE add_assets(first_id integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN first_id..first_id + 499 LOOP INSERT INTO asset VALUES (1, index, repeat('x', 100)); END LOOP;
END $$;
"""


def check_promise(case):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.start_cluster()
    report_client, client = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1000000)")
    for first_id in range(0, ROW_COUNT, 500):
        client.call_procedure("add_assets", [first_id])
    limit_links(cluster, [1], 0, case.arguments[0] if case.arguments else "40mbit", queue_limit="256k")
    answers = []

    def run_report():
        time.sleep(1)
        start_time = time.monotonic()
        try:
            answers.append(
                report_client.execute_sql(
                    "SELECT count(*) FROM asset WHERE site = 1 AND id < $1",
                    [ROW_COUNT // 10 if case.is_control else ROW_COUNT],
                    timeout=QUERY_TIMEOUT,
                    criticality=0,
                ).rows
            )
        except case.firmdb.Error as error:
            answers.append(error.reason)
        answers.append(f"after {time.monotonic() - start_time:.1f} s")
        time.sleep(1)

    report = threading.Thread(target=run_report)
    report.start()
    results, failed_seconds = Counter(), 0.0
    while report.is_alive():
        call_time = time.monotonic()
        time.sleep(0.02)
        try:
            client.call_procedure("shed_load", [], timeout=0.3, criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[error.reason] += 1
            failed_seconds += time.monotonic() - call_time
    summary = f"the query: {answers}; critical calls failed for {failed_seconds:.1f} s: {dict(results)}"
    if failed_seconds > 2 or answers[0] == "deadline_missed":
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)
