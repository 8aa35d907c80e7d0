"""Once a firing or descendant has written, no other firing with that hold-off writes within `hold_off`.

Trigger: three sensors share a 1 s hold-off. The action writes an alarm and triggers shedding at site 2, which is
cut off for 5 s. After the repair, each sensor's episode retries its child.
Expected: committed sheddings of different sensors are at least 1 s apart in event time.
Got: a retry whose parent has written carries no hold-off, so all three shed at once.
Control: the action does not write the alarm.
"""

import itertools
import time
from datetime import UTC, datetime, timedelta

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE alarm (site integer, id text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE shedding (site integer, id text, fired_at timestamptz, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN INSERT INTO shedding VALUES (2, transaction_id(), event_time()); END $$;
CREATE PROCEDURE relieve_corridor() LANGUAGE plpgsql AS $$
BEGIN {alarm_statement} PERFORM trigger_transaction(shed_load()); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(relieve_corridor(),
    deadline => '500ms', hold_off => '1s', hold_off_group => 'corridor', hold_off_site => 0);
"""


def check_hold_off(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(
        SCHEMA.format(alarm_statement="" if case.is_control else "INSERT INTO alarm VALUES (0, transaction_id());")
    )
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    for index in range(35):
        client.publish_readings("flow", [(0, line, 1200.0, datetime.now(UTC)) for line in range(3)])
        time.sleep(0.2)
        if index == 20:
            cluster.repair_links()
    times = sorted(fired_at for (fired_at,) in client.execute_sql("SELECT fired_at FROM shedding").rows)
    assert times, "nothing was shed"
    gaps = [later - earlier for earlier, later in itertools.pairwise(times)]
    if any(gap < timedelta(seconds=1) for gap in gaps):
        raise PromiseBroken(f"{len(times)} sheddings, {[gap.total_seconds() for gap in gaps]} s apart")


run_case(check_hold_off)
