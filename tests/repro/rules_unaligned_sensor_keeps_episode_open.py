"""docs/rules.md, Episodes: a probe that would write nothing ends the episode, unless `is_fresh` skips "an
input that was still available at the last write". docs/signals.md: `is_fresh` "skips failed sensors and lost frames".

Trigger: a rule without a condition sums one frame with is_fresh(). One sensor has lost its time source, so its samples
are 3 ms off and belong to no frame. Three overloads follow, with 2 s of normal load between them.
Expected: three sheddings, as in the previous release.
Got: one. Each probe counts the sensor as just lost, although the write has skipped it too.
Control: that sensor's samples are aligned.
"""

import time
from datetime import UTC, datetime, timedelta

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
    offset = timedelta(milliseconds=0 if case.is_control else 3)

    def publish_frames(mw: float, frame_count: int) -> None:
        for _ in range(frame_count):
            now = datetime.now(UTC)
            client.publish_readings("flow", [(0, 3, 10.0, now - offset), (0, 2, mw, now), (0, 1, mw, now)])
            time.sleep(0.05)

    for _ in range(3):
        publish_frames(300.0, 40)
        publish_frames(600.0, 10)
    expect_equal("shed count of three overloads", query_rows(case, client, "SELECT shed_count FROM relief")[0][0], 3)


run_case(check_shed_count)
