"""docs/rules.md: a rule without a condition acts once on each overload, and a `written` key does not start again.

Trigger: no fault. At an overload, a check sheds the excess at two feeders. At a normal load it triggers a child that
would clear an alarm at a site 200 ms away. The first overload exceeds feeder 2's reserve, so only feeder 1 sheds. The
load is then normal for one sample, and a smaller overload follows 50 ms later.
Expected: feeder 2 sheds once.
Got: twice. The first sample of the second overload retries its key, which writes. The normal sample's probe finishes
afterwards and ends the episode, so the next sample starts both keys again.
Control: the load is normal for 1 s.
"""

import time
from datetime import UTC, datetime

from checkers.leads_support import query_rows, start_emulated_cluster
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '3s');
CREATE TABLE feeder (site integer, id integer, reserve_mw float8 CHECK (reserve_mw >= 0), shed_count integer,
    PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE alarm (site integer PRIMARY KEY, is_active boolean) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_id integer, p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE feeder SET reserve_mw = reserve_mw - p_mw, shed_count = shed_count + 1 WHERE site = 0 AND id = p_id;
END $$;
CREATE PROCEDURE clear_alarm() LANGUAGE plpgsql AS $$
BEGIN UPDATE alarm SET is_active = false WHERE site = 1 AND is_active; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw > 1000 THEN
        PERFORM trigger_transaction(shed_load(1, (p_mw - 1000) / 2), idempotency_key => '1');
        PERFORM trigger_transaction(shed_load(2, (p_mw - 1000) / 2), idempotency_key => '2');
    ELSE
        PERFORM trigger_transaction(clear_alarm());
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(check_flow(NEW.mw));
"""


def check_single_action(case: Case) -> None:
    cluster = start_emulated_cluster(case, 200)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1, 1000, 0), (0, 2, 150, 0)")
    client.execute_sql("INSERT INTO alarm VALUES (1, false)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.05)

    def get_shed_counts() -> list[tuple[int, int]]:
        return query_rows(case, client, "SELECT id, shed_count FROM feeder WHERE site = 0")

    publish_samples(1400.0, 20)
    assert get_shed_counts() == [(1, 1), (2, 0)], get_shed_counts()
    publish_samples(900.0, 20 if case.is_control else 1)
    publish_samples(1100.0, 40)
    expect_equal("feeder 2's shed count", get_shed_counts()[1], (2, 1))


run_case(check_single_action)
