"""A rule without a condition retries its failed child while the overload lasts, also if it has a hold-off.

Trigger: the hold-off is 3 s, and the line has been normal for 4 s. Then it is overloaded, and the check sheds at sites
1 and 2. Site 2 is cut off for the first overloaded sample only.
Expected: the next sample retries the child, and site 2 sheds.
Got: the episode dates from the first normal sample, so it counts as older than the hold-off and ends. The new
episode is held off, and site 2 does not shed until the hold-off has passed.
Control: no normal samples precede the overload.

With the argument `order`, the check marks the order as issued and acts only if it was not. The new episode sees that
mark, so site 2 never sheds. Control: as above. With `order long`, no normal samples precede, and the cut outlasts the
hold-off. Control: the rule has no hold-off.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE TABLE shed_order (site integer PRIMARY KEY, is_issued boolean) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT mw FROM flow WHERE site = 0) > 1000 THEN
        {order}
        PERFORM trigger_transaction(shed_load(1));
        PERFORM trigger_transaction(shed_load(2));
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_corridor(), deadline => '300ms'{hold_off});
"""
ORDER = """UPDATE shed_order SET is_issued = true WHERE site = 0 AND NOT is_issued;
        IF NOT FOUND THEN RETURN; END IF;"""


def check_retry(case: Case) -> str:
    has_order, is_long_cut = "order" in case.arguments, "long" in case.arguments
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    hold_off = "" if is_long_cut and case.is_control else ", hold_off => '3s'"
    client.apply_definitions(SCHEMA.format(order=ORDER if has_order else "", hold_off=hold_off))
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")
    client.execute_sql("INSERT INTO shed_order VALUES (0, false)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.2)

    if not case.is_control and not is_long_cut:
        publish_samples(500.0, 20)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1200.0, 20 if is_long_cut else 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    query = "SELECT shed_count FROM relief ORDER BY site"
    assert client.execute_sql(query).rows == [(1,), (0,)], "only the child at site 2 should have failed"
    sample_count = 40 if has_order else 7
    publish_samples(1200.0, sample_count)
    rows = client.execute_sql(query).rows
    if rows[1] == (0,):
        outcomes = client.execute_sql(
            "SELECT procedure_name, status, reason, count(*) FROM firmdb_transactions "
            "WHERE site = 0 AND procedure_name IN ('shed_load', 'check_corridor') GROUP BY 1, 2, 3"
        ).rows
        raise PromiseBroken(f"site 2 has not shed after {sample_count} overloaded samples; outcomes: {outcomes}")
    return f"shed counts: {rows}"


run_case(check_retry)
