"""A retried child does not act on a reading that has expired, against what the present reading says.

Trigger: a voltage outside its band makes the action note the time in a status row and step a tap at site 2: down for
a high voltage, up for a low one. Site 2 is cut off while the voltage is high. It returns 2 s later, when that reading
(valid for 500 ms) has expired and the voltage is low.
Expected: the tap steps up, or not at all.
Got: the recheck triggers step_tap(+1), but its status row has another time, so the child runs as step_tap(-1). That
satisfies the episode, and the tap never steps up.
Control: the status row gets a constant instead of the time.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE voltage (site integer PRIMARY KEY, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE regulator (site integer PRIMARY KEY, is_active boolean, acted_at timestamptz) WITH (site_column = site);
CREATE TABLE tap (site integer PRIMARY KEY, step integer NOT NULL) WITH (site_column = site);
CREATE PROCEDURE step_tap(direction integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE tap SET step = step + direction WHERE site = 2; END $$;
CREATE PROCEDURE regulate(kv float8) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE regulator SET {assignment} WHERE site = 0;
    PERFORM trigger_transaction(step_tap(CASE WHEN kv > 400 THEN -1 ELSE 1 END));
END $$;
CREATE RULE out_of_band AS ON UPDATE TO voltage WHERE NEW.kv > 420 OR NEW.kv < 380
DO ALSO SELECT trigger_transaction(regulate(NEW.kv), deadline => '300ms');
"""


def check_retry(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    assignment = "is_active = true" if case.is_control else "acted_at = event_time()"
    client.apply_definitions(SCHEMA.format(assignment=assignment))
    client.execute_sql("INSERT INTO tap VALUES (2, 0)")
    client.execute_sql("INSERT INTO regulator VALUES (0, false, NULL)")

    def publish_samples(kv: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("voltage", [(0, kv, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(430.0, 2)
    publish_samples(360.0, 10)
    cluster.repair_links()
    publish_samples(360.0, 15)
    [(step,)] = client.execute_sql("SELECT step FROM tap").rows
    if step < 0:
        raise PromiseBroken(f"the tap stepped to {step} at 360 kV, by a reading of 430 kV that had expired")
    return f"the tap stepped to {step}"


run_case(check_retry)
