"""docs/rules.md, Order of a sensor's firings: after 33% of its time, a firing aborts the earlier ones of its rule, so a
rule's firings "take effect in order". docs/protection-schemes.md: `repeat => '1us'` fires on each change.

Trigger: a contact closes, and opens again at the next sample. A change rule copies its position if the stored one
differs. The first copy and another rule's firing wait 0.8 s for a voltage. All criticalities are the default.
Expected: the stored position ends as open.
Got: the second firing's probe finds the position still open, so it ends as `not_needed`. The first one then commits.
Control: the other rule does not fire.
"""

import math
import time
from datetime import UTC, datetime

from checkers.rules_support import Feed, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE contact (site int PRIMARY KEY, position int, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE voltage (site int PRIMARY KEY, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE bay (site int PRIMARY KEY, position int, kv float8) WITH (site_column = site);
CREATE PROCEDURE copy_position(p_position int) LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT position FROM bay WHERE site = 0) <> p_position THEN
        UPDATE bay SET position = p_position, kv = (SELECT kv FROM voltage WHERE site = 0) WHERE site = 0;
    END IF;
END $$;
CREATE PROCEDURE record_closing() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE bay SET kv = (SELECT kv FROM voltage WHERE site = 0) WHERE site = 0;
END $$;
CREATE RULE position_changed AS ON UPDATE TO contact WHERE NEW.position <> OLD.position DO ALSO
    SELECT trigger_transaction(copy_position(NEW.position), repeat => '1us', deadline => '1s');
CREATE RULE closed AS ON UPDATE TO contact WHERE NEW.position = %d DO ALSO
    SELECT trigger_transaction(record_closing(), deadline => '1s');
"""
OUTCOMES_QUERY = "SELECT status, reason FROM firmdb_transactions WHERE procedure_name = 'copy_position'"


def check_last_change(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA % (9 if case.is_control else 1))
    client.execute_sql("INSERT INTO bay VALUES (0, 0, 0)")
    client.publish_readings("voltage", [(0, math.nan, datetime.now(UTC))])
    for position in (0, 1, 0):
        client.publish_readings("contact", [(0, position, datetime.now(UTC))])
        time.sleep(0.02)
    Feed(case, client, "contact", [(0, 0)])
    time.sleep(0.75)
    client.publish_readings("voltage", [(0, 110.0, datetime.now(UTC))])
    time.sleep(2)
    outcomes = query_rows(case, client, OUTCOMES_QUERY)
    if query_rows(case, client, "SELECT position FROM bay") != [(0,)]:
        raise PromiseBroken(f"the stored position is closed although the contact is open, after {outcomes}")
    return str(outcomes)


run_case(check_last_change)
