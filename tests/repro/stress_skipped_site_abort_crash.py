"""A check that fails while it skips a lost site crashes the leaders of its own site.

Trigger: a rule's check sums 42,000 readings with is_reachable(site). Their keys are long names, so they exceed
the 3 MiB limit of the readings used. Site 2, which has no sensors, is down.
Expected: the firing aborts with limit_exceeded, as it does while site 2 runs, and every node stays up.
Got: the abort's log record holds all of the readings and fails the assertion on an entry's size. The next leader
inherits the firing and aborts too, so site 0 loses its majority.
Control: site 2 stays up.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import PromiseBroken, run_case, wait_until

SENSORS_PER_SITE = 14_000
SENSOR_SITES = (0, 1, 3)
SCHEMA = """
CREATE TABLE line_flow (site integer, name text, mw double precision, sampled_at timestamptz, PRIMARY KEY (site, name))
    WITH (site_column = site, time_column = sampled_at, valid_for = '60s');
CREATE TABLE frequency (site integer PRIMARY KEY, hz double precision, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE total (site integer PRIMARY KEY, mw double precision) WITH (site_column = site);
CREATE PROCEDURE check_grid() LANGUAGE plpgsql AS $$ DECLARE total_mw double precision; BEGIN
    SELECT sum(mw) INTO total_mw FROM line_flow WHERE is_reachable(site);
    UPDATE total SET mw = total_mw WHERE site = 0;
END $$;
CREATE RULE under_frequency AS ON UPDATE TO frequency WHERE NEW.hz < 49.8
    DO ALSO SELECT trigger_transaction(check_grid(), repeat => 'once');
"""


def check_promise(case):
    cluster = case.start_cluster(site_count=4)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO total VALUES (0, 0)")
    for site in SENSOR_SITES:
        now = datetime.now(UTC)
        client.publish_readings(
            "line_flow",
            [
                (site, f"region-{site}/substation-{index // 20:04}/bay-{index % 20:02}/MMXU1.TotW.mag.f", 1.0, now)
                for index in range(SENSORS_PER_SITE)
            ],
        )
    if not case.is_control:
        cluster.kill_nodes(*cluster.get_site_nodes(2))
    time.sleep(1)
    with client.follow_outcomes(raise_on_silence=False) as outcomes:
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("frequency", [(0, 49.5, datetime.now(UTC))])
        outcome = outcomes.read_record(11)
    wait_until(cluster.get_exited_nodes, 1)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(f"nodes exited: {exited}: {cluster.read_log(next(iter(exited))).splitlines()[-1][:300]}")
    if outcome is None:
        raise PromiseBroken("the firing has no outcome")
    return f"{outcome.status}, {outcome.reason}: {outcome.message}"


run_case(check_promise)
