"""docs/rules.md, Episodes: a probe "in which is_fresh or is_reachable skips an input that was still available at the
last write" ends no episode. docs/signals.md: `is_fresh` "skips failed sensors and lost frames".

Trigger: a rule without a condition sums one frame of two lines with is_fresh(). It has shed load, and the overload
lasts. The other line then loses a single frame, three times.
Expected: one shedding.
Got: one more shedding after each lost frame. The probe that has skipped it ends the episode.
Control: no frame is lost.
"""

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

    publish_frames({2: 600.0, 1: 600.0}, 20)
    assert get_shed_count() == 1, "the rule should have acted"
    for _ in range(0 if case.is_control else 3):
        publish_frames({1: 600.0}, 1)
        publish_frames({2: 600.0, 1: 600.0}, 20)
    expect_equal("shed count of one lasting overload", get_shed_count(), 1)


run_case(check_shed_count)
