"""docs/protection-schemes.md: `repeat => '1us'` fires on each change. docs/rules.md, Order of a sensor's firings: a
rule's firings "take effect in order", and only a repeat that would write nothing ends as `not_needed`.

Trigger: a contact closes, and opens again at the next sample. A change rule copies its position if the stored one
differs. The first copy waits 0.6 s for a voltage and commits. A minor check of that sensor awaits a failed meter.
Expected: the stored position ends as open, as in the previous release.
Got: the second firing is probed before the first one commits, and ends as `not_needed` 0.4 s after that commit.
Control: the meter has not failed.
"""

import math
import time
from datetime import UTC, datetime

from checkers.rules_support import Feed, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE contact (site int PRIMARY KEY, position int, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE voltage (site int, id int, kv float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE bay (site int PRIMARY KEY, position int, kv float8) WITH (site_column = site);
CREATE TABLE alarm (site int PRIMARY KEY, is_raised boolean) WITH (site_column = site);
CREATE PROCEDURE copy_position(p_position int) LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT position FROM bay WHERE site = 0) <> p_position THEN
        UPDATE bay SET position = p_position, kv = (SELECT kv FROM voltage WHERE site = 0 AND id = 1) WHERE site = 0;
    END IF;
END $$;
CREATE PROCEDURE check_meter(p_position int) LANGUAGE plpgsql AS $$ BEGIN
    IF p_position = 1 THEN
        UPDATE alarm SET is_raised = (SELECT kv FROM voltage WHERE site = 0 AND id = 2) < 90 WHERE site = 0;
    END IF;
END $$;
CREATE RULE position_changed AS ON UPDATE TO contact WHERE NEW.position <> OLD.position DO ALSO
    SELECT trigger_transaction(copy_position(NEW.position), repeat => '1us', deadline => '3s');
CREATE RULE supervision AS ON UPDATE TO contact DO ALSO
    SELECT trigger_transaction(check_meter(NEW.position), criticality => 2);
"""
OUTCOMES_QUERY = "SELECT status, reason FROM firmdb_transactions WHERE procedure_name = 'copy_position'"


def check_last_change(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO bay VALUES (0, 0, 0)")
    client.execute_sql("INSERT INTO alarm VALUES (0, false)")
    now = datetime.now(UTC)
    client.publish_readings("voltage", [(0, 1, math.nan, now), (0, 2, 110.0 if case.is_control else math.nan, now)])
    for position in (0, 1, 0):
        time.sleep(0.05)
        client.publish_readings("contact", [(0, position, datetime.now(UTC))])
    Feed(case, client, "contact", [(0, 0)])
    time.sleep(0.6)
    client.publish_readings("voltage", [(0, 1, 110.0, datetime.now(UTC))])
    time.sleep(3)
    outcomes = query_rows(case, client, OUTCOMES_QUERY)
    if query_rows(case, client, "SELECT position FROM bay") != [(0,)]:
        raise PromiseBroken(f"the stored position is closed although the contact is open, after {outcomes}")
    return str(outcomes)


run_case(check_last_change)
