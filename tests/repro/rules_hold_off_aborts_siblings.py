"""The transactions of one firing do not hold off each other; all of its writing children but one run twice.

Trigger: a rule of criticality 12 with a hold-off triggers 24 children, which write distinct rows. It fires 20 times
a second on an otherwise idle site, which also sees an occasional call of criticality 15.
Expected: every child commits.
Got: after some firings, about half of each firing's children abort with `conflict` instead of running again.
Control: the rule has no hold-off.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

FIRING_COUNT, CHILD_COUNT = 400, 24
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE feeder (site integer, id integer, shed_count bigint NOT NULL, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE shed_feeder(p_id integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET shed_count = shed_count + 1 WHERE site = 0 AND id = p_id; END $$;
CREATE PROCEDURE plan_shedding() LANGUAGE plpgsql AS $$
BEGIN FOR i IN 1..{child_count} LOOP PERFORM trigger_transaction(shed_feeder(i)); END LOOP; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(plan_shedding(), criticality => 12, repeat => 'once' {hold_off_option});
"""


def check_children(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(
        SCHEMA.format(child_count=CHILD_COUNT, hold_off_option="" if case.is_control else ", hold_off => '5s'")
    )
    client.execute_sql("INSERT INTO feeder VALUES " + ", ".join(f"(0, {index}, 0)" for index in range(CHILD_COUNT + 1)))
    for line in range(FIRING_COUNT):
        if line % 100 == 0:
            client.call_procedure("shed_feeder", [0], criticality=15)
        client.publish_readings("flow", [(0, line, 1200.0, datetime.now(UTC))])
        time.sleep(0.05)
    with client.follow_outcomes(start_sequence=0, raise_on_silence=False) as stream:
        conflict_count = sum(outcome.reason == "conflict" for outcome in iter(lambda: stream.read_record(1), None))
    if conflict_count:
        raise PromiseBroken(f"{conflict_count} of {FIRING_COUNT * CHILD_COUNT} children aborted with conflict")


run_case(check_children)
