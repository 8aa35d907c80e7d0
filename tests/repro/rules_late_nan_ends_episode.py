"""docs/rules.md, Episodes: a probe in which `is_fresh` skips "an input that was still available at the last write, and
at the last probe that would have written" ends no episode.

Trigger: a rule without a condition sums two lines with is_fresh(). It has shed load, and the overload lasts. Both lines
have the same sample times, but the samples of line 2 arrive 20 ms later. Line 2 reports NaN for 0.2 s, three times.
Expected: one shedding.
Got: one more shedding after each failure. The last probe that would have written has used line 2, but its sample is
not older than the NaN, so the overload counts as visible without that line.
Control: the samples of line 2 arrive first.
"""

import math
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

    def publish_frames(second_mw: float, frame_count: int) -> None:
        for _ in range(frame_count):
            now = datetime.now(UTC)
            for line, mw in sorted([(1, 600.0), (2, second_mw)], reverse=case.is_control):
                client.publish_readings("flow", [(0, line, mw, now)])
                time.sleep(0.02)

    def get_shed_count() -> int:
        return query_rows(case, client, "SELECT shed_count FROM relief")[0][0]

    publish_frames(600.0, 20)
    assert get_shed_count() == 1, "the rule should have acted"
    for _ in range(3):
        publish_frames(math.nan, 5)
        publish_frames(600.0, 20)
    expect_equal("shed count of one lasting overload", get_shed_count(), 1)


run_case(check_shed_count)
