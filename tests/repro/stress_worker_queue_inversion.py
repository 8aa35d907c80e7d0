"""A criticality-15 procedure waits behind a criticality-0 compilation on a worker thread.

Trigger: at criticality 0, 8 threads fetch 700 rows together every 20 ms, and two threads send long new statements,
which take about a second to compile. A criticality-15 procedure sums 2,000 rows, so it runs in the background.
Expected: "most critical first": the procedure commits within its 300 ms, as it does in a few milliseconds
otherwise.
Got: while the replies occupy all eight workers, its run is queued on the one with the fewest tasks, which is
compiling. It misses its deadline although the other workers are idle a moment later.
Control: no fetches, with the same compilations.
"""

import threading
import time
from collections import Counter

from harness import PromiseBroken, run_case

LOAD_SECONDS = 30
PERIOD = 0.02
SCHEMA = """
CREATE TABLE feeder (site integer, id integer, load_kw bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE total (site integer PRIMARY KEY, load_kw bigint) WITH (site_column = site);
CREATE PROCEDURE add_feeders(first_id integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN first_id..first_id + 499 LOOP INSERT INTO feeder VALUES (0, index, 1); END LOOP;
END $$;
CREATE PROCEDURE sum_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE total SET load_kw = (SELECT sum(load_kw) FROM feeder WHERE site = 0) WHERE site = 0;
END $$;
"""


def check_promise(case):
    cluster = case.start_cluster(site_count=1)
    client, report_client, script_client = (cluster.connect_client() for _ in range(3))
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO total VALUES (0, 0)")
    for first_id in range(0, 2000, 500):
        client.call_procedure("add_feeders", [first_id])
    id_list = ",".join(["1"] * 450_000)
    results, end_time = Counter(), time.monotonic() + LOAD_SECONDS

    def repeat_action(action):
        while time.monotonic() < end_time:
            time.sleep(PERIOD - time.monotonic() % PERIOD)
            try:
                action()
                results[action.__name__, "committed"] += 1
            except case.firmdb.Error as error:
                results[action.__name__, error.reason] += 1

    def fetch_rows():
        report_client.execute_sql("SELECT * FROM feeder WHERE site = 0 AND id < 700", timeout=0.04, read_only=True)

    def send_long_statement():
        script_client.execute_sql(
            f"SELECT count(*) FROM total WHERE site = 1 AND load_kw IN ({id_list}, {time.time_ns()})"
        )

    def sum_load():
        client.call_procedure("sum_load", [], timeout=0.3, criticality=15)

    report_client.execute_sql("SELECT * FROM feeder WHERE site = 0 AND id < 700")
    for action in [send_long_statement] * 2 + [fetch_rows] * (0 if case.is_control else 8):
        threading.Thread(target=repeat_action, args=(action,), daemon=True).start()
    repeat_action(sum_load)
    if results["sum_load", "deadline_missed"] >= 4:
        raise PromiseBroken(dict(results))
    return dict(results)


run_case(check_promise)
