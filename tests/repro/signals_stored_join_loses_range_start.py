"""docs/operations.md, Upgrading: stored procedures keep working. It needs $FIRMDB_RELEASE_BUILD, a build of 58365e87.

Trigger: no fault. The release stores a procedure that joins the monitored buses' frames of the last 200 ms with
those of all buses of their site. The node is then upgraded, and not finalized.
Expected: the joined frames, as before the upgrade.
Got: `limit_exceeded`. The join now starts at the relation without a range, and reads its whole history.
Control: the node restarts with the release.
"""

import os
import signal
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE angle (site int, bus int, degrees float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s', history = '10min');
CREATE TABLE monitored (site int, bus int, PRIMARY KEY (site, bus)) WITH (site_column = site);
CREATE PROCEDURE count_frames(p_start timestamptz, INOUT frame_count bigint) LANGUAGE plpgsql AS $$ BEGIN
    SELECT count(*) INTO frame_count FROM angle_history other, angle_history a
    WHERE a.sampled_at >= p_start AND a.bus IN (SELECT bus FROM monitored)
      AND other.site = a.site AND other.sampled_at = a.sampled_at;
END $$;
"""


def check_join(case: Case) -> str:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.build = Path(os.environ["FIRMDB_RELEASE_BUILD"])
    cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO monitored VALUES (0, 1)")

    def publish_frames(batch_count, batch_size):
        for _ in range(batch_count):
            time.sleep(0.05)
            now = datetime.now(UTC)
            times = [now - timedelta(microseconds=50 * index) for index in reversed(range(batch_size))]
            client.publish_readings("angle", [(0, bus, 1.0, sampled_at) for sampled_at in times for bus in (0, 1)])

    def count_frames():
        publish_frames(10, 1)
        start = datetime.now(UTC) - timedelta(seconds=0.2)
        try:
            return client.execute_sql("CALL count_frames($1, NULL)", [start]).rows[0][0]
        except case.firmdb.Error as error:
            return error.reason

    # 21,000 frames are 7 minutes of a stream of 50 Hz.
    publish_frames(42, 500)
    before = count_frames()
    assert isinstance(before, int), before
    cluster.kill_nodes((0, 0), signal_number=signal.SIGTERM)
    cluster.build = cluster.build if case.is_control else case.build
    cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    after = count_frames()
    if isinstance(before, int) != isinstance(after, int):
        raise PromiseBroken(f"the stored procedure gave {before!r} before the upgrade, and {after!r} after it")
    return f"{before!r} before the restart, and {after!r} after it"


run_case(check_join)
