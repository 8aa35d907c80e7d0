"""The explanation of an action names the source of its criticality.

Trigger:  the rule's criticality expression divides by zero.
Expected: the explanation names that error.
Got:      "the default, because the rule gave none or NULL".
Control:  the divisor is 1.
"""

from datetime import UTC, datetime

from checkers.dashboard_access import Dashboard
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, divisor int, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE trip (site int PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (0); END $$;
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(trip_line(), criticality => 12 / NEW.divisor, deadline => '5s');
"""


def check_explanation(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    with client.follow_outcomes(raise_on_silence=False) as outcomes:
        client.publish_readings("flow", [(0, int(case.is_control), datetime.now(UTC))])
        transaction_id = outcomes.read_record(10).transaction_id
    lines = Dashboard(cluster).fetch_json(f"timeline/{transaction_id}")["explanation"].splitlines()
    expect_equal("false explanations", [line for line in lines if "none or NULL" in line], [])


run_case(check_explanation)
