"""docs/rules.md, Episodes: a probe that skips an input ends no episode only if that input "was still available at the
last write", and "until that input has been missing for 60 s".

Trigger: a rule without a condition sums one frame of three lines with is_fresh(). Line 3 has failed before the first
overload, and sends a NaN in each frame. Two overloads are 2 s apart; the argument SECONDS selects another time.
Expected: two sheddings.
Got: one. No probe ends the episode, also not after 60 s, so the rule never acts again until line 3 is repaired.
Control: line 3 is silent instead.
"""

import math
import time
from datetime import UTC, datetime

from checkers.rules_support import query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms', history = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE check_zone() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(mw) FROM flow_history
        WHERE site = 0 AND sampled_at = event_time() AND is_fresh(sampled_at)) > 1000 THEN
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

    normal_frame_count = 20 * int((case.arguments or [2])[0])
    failed_line = {} if case.is_control else {3: math.nan}
    publish_frames({3: 1.0, 2: 100.0, 1: 600.0}, 10)
    for mw, frame_count in ((100.0, 40), (600.0, 20), (100.0, normal_frame_count), (600.0, 20)):
        publish_frames({**failed_line, 2: mw, 1: 600.0}, frame_count)
    expect_equal("shed count of two overloads", get_shed_count(), 2)


run_case(check_shed_count)
