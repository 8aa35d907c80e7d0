"""Work of criticality 0 does not keep criticality 15 off a link.

Trigger: the link from site 0 to site 1 carries 4 Mbit/s. 4,000 firings of criticality 0 wait at site 2, which is then
paused, and each sensor's next sample supersedes its firing.
Expected: critical calls from site 0 that write at site 1 keep committing.
Got: the supersessions that are deposited with site 1 are the link's first burst, and critical calls miss deadlines.
Control: site 2 is paused too, but no sample supersedes the firings.
"""

import signal
import subprocess
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from checkers.links import limit_links
from harness import Case, PromiseBroken, run_case

SENSOR_COUNT = 4000
SCHEMA = """
CREATE TABLE sensor (site integer, id integer, value float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint) WITH (site_column = site);
CREATE PROCEDURE check_voltage() LANGUAGE plpgsql AS $$ BEGIN
    PERFORM (SELECT value FROM sensor WHERE site = 2 AND id = 0); END $$;
CREATE PROCEDURE ignore_sample() LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
CREATE RULE low AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value < 900
DO ALSO SELECT trigger_transaction(check_voltage(), site => 2, criticality => 0);
CREATE RULE high AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(ignore_sample(), criticality => 0, deadline => '1s');
"""


def check_calls(case: Case) -> str:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (1, 0)")
    client.publish_readings("sensor", [(2, 0, float("nan"), datetime.now(UTC))])

    def publish_samples(value: float) -> None:
        for first in range(0, SENSOR_COUNT, 200):
            client.publish_readings("sensor", [(0, first + index, value, datetime.now(UTC)) for index in range(200)])
            time.sleep(0.02)

    publish_samples(500.0)
    time.sleep(0.5)
    cluster.signal_nodes(signal.SIGSTOP, *cluster.get_site_nodes(2))
    time.sleep(0.5)
    limit_links(cluster, [0], 1, "4mbit")
    results: Counter[str] = Counter()

    def measure_failed_seconds(duration_seconds: float) -> float:
        failed_seconds, end_time = 0.0, time.monotonic() + duration_seconds
        while (call_time := time.monotonic()) < end_time:
            time.sleep(0.01)
            try:
                client.execute_sql(
                    "UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 1", timeout=0.3, criticality=15
                )
                results["committed"] += 1
            except case.firmdb.Error as error:
                results[error.reason] += 1
                failed_seconds += time.monotonic() - call_time
        return failed_seconds

    earlier_seconds = measure_failed_seconds(1.5)
    if not case.is_control:
        threading.Thread(target=publish_samples, args=(1200.0,)).start()
    later_seconds = measure_failed_seconds(5)
    summary = f"calls failed for {earlier_seconds:.1f} of 1.5 s, then for {later_seconds:.1f} of 5 s: {dict(results)}"
    if results["deadline_missed"] >= 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_calls)
