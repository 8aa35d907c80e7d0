"""An aborted transaction that skipped a site logs all the readings that it used, without a size limit.

Promised: exceeding a limit is an error; a running majority keeps a shard available.
Trigger: one site is down, and a procedure that may write reads 40,000 fresh readings with is_reachable().
Expected: the transaction aborts with limit_exceeded, as it does in the control, where no site is down.
Got: home's leader fails the assertion on the size of a log entry. The client resends the request, so its
successor does too, and the site has no majority.
"""

import datetime
import time

from harness import expect_equal, run_case

DEFINITIONS = """
CREATE TABLE line_current (site integer, sensor text, amperes double precision, sampled_at timestamptz,
    PRIMARY KEY (site, sensor)) WITH (site_column = site, time_column = sampled_at, valid_for = '50s');
CREATE TABLE summary (site integer PRIMARY KEY, total double precision) WITH (site_column = site);
CREATE PROCEDURE summarize_currents() LANGUAGE plpgsql AS $$
DECLARE amperes_sum double precision;
BEGIN
    SELECT sum(amperes) INTO amperes_sum FROM line_current WHERE is_reachable(site) AND is_fresh(sampled_at);
    INSERT INTO summary VALUES (0, amperes_sum) ON CONFLICT (site) DO UPDATE SET total = excluded.total;
END $$;
"""
SETTINGS = "prefault_heap_bytes = 4096\npreallocated_log_bytes = 4096\n"
SITE_COUNT, SENSORS_PER_SITE = 5, 10_000


def publish_samples(case, client, site):
    sampled_at = datetime.datetime.now(datetime.UTC)
    rows = [
        (site, f"region-north/substation-{index // 100:03}/bay-{index % 100:02}/phase-a/current", 1.0, sampled_at)
        for index in range(SENSORS_PER_SITE)
    ]
    for first in range(0, len(rows), 500):
        client.publish_readings("line_current", rows[first : first + 500])


def run_summary(case):
    cluster = case.start_cluster(site_count=SITE_COUNT, settings=SETTINGS)
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)
    for site in range(SITE_COUNT - 1):
        publish_samples(case, client, site)
    if not case.is_control:
        cluster.kill_nodes(*cluster.get_site_nodes(SITE_COUNT - 1))
    time.sleep(1)
    try:
        client.call_procedure("summarize_currents", timeout=5)
        answer = "committed"
    except case.firmdb.Error as error:
        answer = f"{type(error).__name__} {error.reason}: {error}"
    time.sleep(1)
    last_lines = {node: cluster.read_log(node).splitlines()[-1] for node in cluster.get_exited_nodes()}
    expect_equal(f"nodes that exited after {answer}", last_lines, {})
    return answer


run_case(run_summary)
