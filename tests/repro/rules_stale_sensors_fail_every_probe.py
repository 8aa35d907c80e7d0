"""docs/sql.md, Readings: the stale readings that is_fresh() skips count toward no limit. docs/rules.md, Episodes: a
rule without a condition "acts once on each overload".

Trigger: a check sums the fresh readings of a site, where 25,000 other sensors have stopped reporting before the first
overload. Two overloads follow, with 2 s of normal load between them.
Expected: two sheddings.
Got: one. The check commits, but its probes read the stale rows too, and each fails with `limit_exceeded`.
Control: 1,000 sensors have stopped reporting.
"""

import time
from datetime import UTC, datetime

from checkers.rules_support import query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE check_zone() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 0 AND is_fresh(sampled_at)) > 1000 THEN
        UPDATE relief SET shed_count = shed_count + 1 WHERE site = 0;
    END IF;
END $$;
CREATE RULE zone_load AS ON UPDATE TO flow WHERE NEW.line = 1
DO ALSO SELECT trigger_transaction(check_zone(), deadline => '300ms');
"""


def check_shed_count(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (0, 0)")

    def publish_frames(mw_by_line: dict[int, float], frame_count: int) -> None:
        for _ in range(frame_count):
            now = datetime.now(UTC)
            client.publish_readings("flow", [(0, line, mw, now) for line, mw in mw_by_line.items()])
            time.sleep(0.05)

    def get_shed_count() -> int:
        return query_rows(case, client, "SELECT shed_count FROM relief")[0][0]

    for batch in range(1 if case.is_control else 25):
        publish_frames(dict.fromkeys(range(10 + 1000 * batch, 1010 + 1000 * batch), 0.0), 1)
    time.sleep(2)
    for mw, frame_count in ((100.0, 20), (600.0, 20), (100.0, 40), (600.0, 20)):
        publish_frames({2: mw, 1: 600.0}, frame_count)
    expect_equal("shed count of two overloads", get_shed_count(), 2)


run_case(check_shed_count)
