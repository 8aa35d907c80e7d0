"""Remote children of criticality 0 are never shed, and keep criticality 15 off a link.

Trigger: each link to site 0 carries 4 Mbit/s. Clients at site 1 call a procedure at criticality 0 that triggers
20 small children with site => 0, faster than the link can carry them. Needs tc with htb.
Expected: criticality 0 is refused or waits, and critical calls from site 1 that write at site 0 keep committing.
Got: handoffs outrank all requests, whatever their criticality. No call of criticality 0 is refused, and nearly
every critical call misses its deadline.
Control: the children run at their parent's site.
"""

import subprocess
import threading
import time
from collections import Counter

from checkers.links import limit_links
from harness import PromiseBroken, run_case

LOAD_SECONDS = 8
SCHEMA = """
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0;
    END $$;
CREATE PROCEDURE check_line(mw integer) LANGUAGE plpgsql AS $$ BEGIN IF mw > 1000 THEN CALL shed_load(); END IF; END $$;
CREATE PROCEDURE check_lines(home integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN 1..20 LOOP PERFORM trigger_transaction(check_line(index), site => home); END LOOP;
END $$;
"""


def check_promise(case):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.start_cluster()
    client = cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1000000)")
    limit_links(cluster, [1, 2], 0, "4mbit")
    time.sleep(1)
    results, failed_seconds, end_time = {0: Counter(), 15: Counter()}, Counter(), time.monotonic() + LOAD_SECONDS

    def call_repeatedly(procedure, arguments, criticality):
        while (call_time := time.monotonic()) < end_time:
            time.sleep(0.01)
            try:
                client.call_procedure(procedure, arguments, timeout=0.3, criticality=criticality)
                results[criticality]["committed"] += 1
            except case.firmdb.Error as error:
                results[criticality][error.reason] += 1
                failed_seconds[criticality] += time.monotonic() - call_time

    for _ in range(6):
        threading.Thread(target=call_repeatedly, args=("check_lines", [int(case.is_control)], 0), daemon=True).start()
    call_repeatedly("shed_load", [], 15)
    summary = (
        f"criticality 15 failed for {failed_seconds[15]:.1f} of {LOAD_SECONDS} s: {dict(results[15])}; "
        f"criticality 0: {dict(results[0])}"
    )
    if failed_seconds[15] > 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)
