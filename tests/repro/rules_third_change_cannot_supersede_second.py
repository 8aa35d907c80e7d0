"""docs/rules.md, Order of a sensor's firings: after 33% of its time, a firing aborts the earlier ones that have not
proposed commit. "The rule's newest firing still aborts it, because that may be the last one."

Trigger: no fault. A rule with `NEW.position <> OLD.position` sends each position to a site 100 ms away, which takes
about 340 of its 800 ms. A contact changes at 0, 140 and 150 ms.
Expected: the stored position ends as the sensor's.
Got: the second firing starts after the third has begun to wait, so the third may not abort it and is refused. No later
sample meets the condition, so the stored position stays wrong.
Control: the contact changes only at 0 and 150 ms.
"""

import time
from datetime import UTC, datetime

from checkers.history_support import start_emulated_cluster
from checkers.rules_support import OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE contact (site int PRIMARY KEY, position int, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE interlock (site int, id int, position int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE set_interlock(p_position int) LANGUAGE plpgsql AS $$ DECLARE first_id int; BEGIN
    SELECT id INTO first_id FROM interlock WHERE site = 1 ORDER BY id LIMIT 1;
    UPDATE interlock SET position = p_position WHERE site = 1 AND id = first_id;
END $$;
CREATE RULE position_changed AS ON UPDATE TO contact WHERE NEW.position <> OLD.position DO ALSO
    SELECT trigger_transaction(set_interlock(NEW.position), repeat => '1us', criticality => 15, deadline => '800ms');
"""
ROUND_COUNT = 5


def check_last_change(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 100, 4, 4], [100, 0, 100, 100], [4, 100, 0, 4], [4, 100, 4, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO interlock VALUES (1, 1, 0)")
    log = OutcomeLog(case, client, 0)
    time.sleep(1)
    position = 0
    client.publish_readings("contact", [(0, position, datetime.now(UTC))])
    failures = []
    for _ in range(ROUND_COUNT):
        log.outcomes.clear()
        start_time = time.monotonic()
        for offset_seconds in (0, 0.15) if case.is_control else (0, 0.14, 0.15):
            time.sleep(max(0, start_time + offset_seconds - time.monotonic()))
            position += 1
            client.queue_readings("contact", [(0, position, datetime.now(UTC))])
        for _ in range(30):
            time.sleep(0.05)
            client.queue_readings("contact", [(0, position, datetime.now(UTC))])
        [(stored_position,)] = query_rows(case, client, "SELECT position FROM interlock WHERE site = 1")
        if stored_position != position:
            reasons = [outcome.reason for outcome in log.outcomes if outcome.rule == "position_changed"]
            failures.append(f"stored {stored_position} instead of {position} after {reasons}")
    summary = f"the last change was lost in {len(failures)} of {ROUND_COUNT} rounds: {failures[:2]}"
    if len(failures) > ROUND_COUNT // 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_last_change)
