"""CHANGELOG.md: "An alarm, an idle check or a copying rule no longer starves a trip of the same sensor."

Trigger: no fault. A rule without a condition checks the load every second, and opens a breaker 100 ms away. An equally
critical alarm of the same sensor has a condition on the voltage, which hovers at its threshold. The overload lasts 6 s.
Expected: the breaker opens.
Got: the alarm supersedes every check.
Control: the check has `repeat => 'until_committed'`.
"""

import time
from collections import Counter
from datetime import UTC, datetime

from checkers.history_support import start_emulated_cluster
from checkers.rules_support import OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE bay (site int PRIMARY KEY, mw float8, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE breaker (site int, id int, is_open boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE alarm (site int PRIMARY KEY, alarm_count int) WITH (site_column = site);
CREATE PROCEDURE check_load(p_mw float8) LANGUAGE plpgsql AS $$ DECLARE first_id int; BEGIN
    IF p_mw < 1000 THEN RETURN; END IF;
    SELECT id INTO first_id FROM breaker WHERE site = 1 ORDER BY id LIMIT 1;
    UPDATE breaker SET is_open = true WHERE site = 1 AND id = first_id;
END $$;
CREATE PROCEDURE raise_alarm() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE alarm SET alarm_count = alarm_count + 1 WHERE site = 0;
END $$;
CREATE RULE overload AS ON UPDATE TO bay DO ALSO
    SELECT trigger_transaction(check_load(NEW.mw), repeat => '%s', deadline => '600ms');
CREATE RULE low_voltage AS ON UPDATE TO bay WHERE NEW.kv < 100 DO ALSO
    SELECT trigger_transaction(raise_alarm(), deadline => '200ms');
"""


def check_trip(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 100, 4, 4], [100, 0, 100, 100], [4, 100, 0, 4], [4, 100, 4, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA % ("until_committed" if case.is_control else "1s"))
    client.execute_sql("INSERT INTO breaker VALUES (1, 1, false)")
    client.execute_sql("INSERT INTO alarm VALUES (0, 0)")
    log = OutcomeLog(case, client, 0)
    time.sleep(1)
    for sample in range(200):
        client.queue_readings("bay", [(0, 1200.0, 99.5 + sample % 2, datetime.now(UTC))])
        time.sleep(0.03)
    reasons = dict(Counter(outcome.reason for outcome in log.outcomes if outcome.rule == "overload"))
    if query_rows(case, client, "SELECT is_open FROM breaker WHERE site = 1") != [(True,)]:
        raise PromiseBroken(f"the breaker is closed 6 s into the overload, after the outcomes {reasons}")
    return str(reasons)


run_case(check_trip)
