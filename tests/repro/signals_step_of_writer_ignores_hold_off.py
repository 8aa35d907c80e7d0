"""docs/protection-schemes.md, Hold-off: "Once a firing or a descendant has committed a write, no other firing with the
same hold-off writes if its event time is less than `hold_off` later."

Trigger: no fault. Two lines of a corridor share a hold-off of 2 s. The action sheds one block, and schedules a step
that sheds a second one 3 s later. Line 1 is overloaded at 0 s, and line 2 at 3.3 s. With the argument `before`, line 2
is overloaded at 2.7 s, so that the step follows its write.
Expected: line 2's firing is held off by the step's write, or with `before` the step by line 2's.
Got: both shed, 0.3 s apart. A step whose parent has written neither starts nor checks the hold-off.
Control: a check that writes nothing triggers the same first block and the same step.
"""

import time
from datetime import UTC, datetime

from checkers.rules_support import OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE shed (site int, line int, block int, shed_at timestamptz, PRIMARY KEY (site, line, block))
    WITH (site_column = site);
CREATE PROCEDURE shed_block(p_line int, p_block int) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO shed VALUES (0, p_line, p_block, event_time());
END $$;
CREATE PROCEDURE relieve_line(p_line int) LANGUAGE plpgsql AS $$ BEGIN
    {first_block};
    PERFORM trigger_transaction(shed_block(p_line, 2), delay => '3s');
END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(relieve_line(NEW.line), hold_off => '2s', hold_off_group => 'north', hold_off_site => 0);
"""


def check_hold_off(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client(0)
    call = "shed_block(p_line, 1)"
    client.apply_definitions(
        SCHEMA.format(first_block=f"PERFORM trigger_transaction({call})" if case.is_control else f"CALL {call}")
    )
    log = OutcomeLog(case, client, 0)
    client.publish_readings("flow", [(0, 1, 1200.0, datetime.now(UTC))])
    time.sleep(2.7 if "before" in case.arguments else 3.3)
    client.publish_readings("flow", [(0, 2, 1200.0, datetime.now(UTC))])
    time.sleep(1.5)
    rows = query_rows(case, client, "SELECT line, block, shed_at FROM shed ORDER BY shed_at")
    writes = [(line, block, round((shed_at - rows[0][2]).total_seconds(), 2)) for line, block, shed_at in rows]
    if any(first[0] != second[0] and 0 <= second[2] - first[2] < 2 for first in writes for second in writes):
        raise PromiseBroken(f"two firings wrote within their hold-off of 2 s: (line, block, seconds) = {writes}")
    assert any(outcome.reason == "held_off" for outcome in log.outcomes), f"no outcome is held_off: {writes}"
    return f"(line, block, seconds) = {writes}"


run_case(check_hold_off)
