"""A check that finds nothing to do runs again, also after a failover.

Trigger: 50 overloaded sensors run a check with `site => 1`, which writes nothing until a permit exists. The leader
of the sensors' site is stopped gracefully and restarted, four times. Then the permit is inserted.
Expected: all 50 lines trip.
Got: each check that was in flight counts as having written, so those lines never trip.
Control: the rule has no `site`.
"""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

LINE_COUNT = 50
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE permit (site integer PRIMARY KEY) WITH (site_column = site);
CREATE TABLE trip (site integer, line integer, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE check_permit(p_line integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO trip SELECT 1, p_line FROM permit WHERE site = 1; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_permit(NEW.line), criticality => 15, deadline => '300ms' {site_option});
"""


def check_trips(case: Case) -> None:
    cluster = case.start_cluster()
    client, stop = cluster.connect_client(), threading.Event()
    client.apply_definitions(SCHEMA.format(site_option="" if case.is_control else ", site => 1"))

    def publish_overloads() -> None:
        while not stop.wait(0.002):
            with contextlib.suppress(case.firmdb.PublishError):
                client.publish_readings("flow", [(0, line, 1200.0, datetime.now(UTC)) for line in range(LINE_COUNT)])

    with ThreadPoolExecutor() as pool:
        pool.submit(publish_overloads)
        try:
            for _ in range(4):
                leader = cluster.find_leader(0)
                cluster.kill_nodes(leader, signal_number=signal.SIGTERM)
                cluster.start_nodes(leader)
                assert cluster.wait_until_healthy()
            client.execute_sql("INSERT INTO permit VALUES (1)", criticality=15)
            time.sleep(3)
        finally:
            stop.set()
    expect_equal("tripped lines", client.execute_sql("SELECT count(*) FROM trip").rows, [(LINE_COUNT,)])


run_case(check_trips)
