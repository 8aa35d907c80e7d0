"""docs/rules.md, Episodes: a rule without a condition "acts once on each overload". A probe that skips an input ends
no episode only if that input "was still available at the last write", and "until that input has been missing for 60 s".

Trigger: no fault. A check sums a zone's lines with is_fresh(). Two minor meters report every 3 s, out of phase, and
are valid for 1 s, so one of them is always skipped. Two overloads have 6 s of normal load between them, in which each
meter reports and is included in a sum. The argument SECONDS selects another duration, such as 70.
Expected: two sheddings.
Got: one. No probe ends the episode, also not after 60 s, so the rule never acts again.
Control: both meters report every 50 ms.
"""

import itertools
import time
from datetime import UTC, datetime

from checkers.rules_support import OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE check_zone() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 0 AND is_fresh(sampled_at)) > 1000 THEN
        UPDATE relief SET shed_count = shed_count + 1 WHERE site = 0;
    END IF;
END $$;
CREATE RULE zone_load AS ON UPDATE TO flow WHERE NEW.line = 1
DO ALSO SELECT trigger_transaction(check_zone(), deadline => '300ms');
"""
SAMPLES_PER_SECOND = 20


def check_second_overload(case: Case) -> str:
    normal_seconds = int((case.arguments or [6])[0])
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (0, 0)")
    log = OutcomeLog(case, client, 0)
    sample_numbers = itertools.count()
    for mw, seconds in ((500.0, 3), (1200.0, 2), (500.0, normal_seconds), (1200.0, 4)):
        for number in itertools.islice(sample_numbers, seconds * SAMPLES_PER_SECOND):
            meters = [line for line, phase in ((2, 0), (3, 30)) if case.is_control or number % 60 == phase]
            now = datetime.now(UTC)
            client.publish_readings("flow", [(0, line, 5.0, now) for line in meters] + [(0, 1, mw, now)])
            time.sleep(1 / SAMPLES_PER_SECOND)
    [(shed_count,)] = query_rows(case, client, "SELECT shed_count FROM relief")
    reports = [outcome.message for outcome in log.outcomes if outcome.reason == "retry_abandoned"]
    summary = f"{shed_count} sheddings for 2 overloads that were {normal_seconds} s apart; reports: {reports}"
    if shed_count != 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_second_overload)
