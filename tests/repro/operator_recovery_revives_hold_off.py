"""docs/clocks.md: after a clock step, hold-offs "keep the time that they had left". A recovery loads the hold-offs.

Trigger:  site 1's clocks are 8 hours ahead while a rule with a hold-off of 1 s trips, and are corrected. The hold-off
          ends, as another line's second trip shows. The site is lost, and recovered `--from replica`.
Expected: the next overload trips.
Got:      it is held off for 8 hours. With the argument `forward`, the clocks were 8 hours behind, and a lockout of one
          hour ends at the recovery, so the rule acts again.
Control:  the recovery is `--from backup`.
"""

import time
from datetime import UTC, datetime, timedelta
from typing import Any

from checkers.clock_offset import set_clock_offset
from checkers.cluster_support import ShardedCluster, retry_call
from harness import Case, PromiseBroken, run_case

STEP_SECONDS = 8 * 3600
SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site int, line int, trip_count int, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE trip(p_line int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 1 AND line = p_line;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
    DO ALSO SELECT trigger_transaction(trip(NEW.line), hold_off => '{}');
"""


def publish_overload(client: Any, line: int, offset_seconds: int = 0) -> int:
    """Returns the trip count of `line` afterwards."""
    for mw in [100.0] + [1200.0] * 5:
        client.publish_readings("flow", [(1, line, mw, datetime.now(UTC) + timedelta(seconds=offset_seconds))])
        time.sleep(0.15)
    return client.execute_sql("SELECT trip_count FROM breaker WHERE site = 1 AND line = $1", [line]).rows[0][0]


def check_hold_off(case: Case) -> None:
    is_forward = "forward" in case.arguments
    offset_seconds = -STEP_SECONDS if is_forward else STEP_SECONDS
    expected_count = 1 if is_forward else 2
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.start_nodes("0.0", "2.0")
    cluster.processes["1.0"] = cluster.spawn_command(
        "1.0", "node", "--node", "1.0", env=set_clock_offset(cluster.root, 0)
    )
    cluster.require_ready()
    with cluster.connect_client(1) as client:
        client.apply_definitions(SCHEMA.format("1h" if is_forward else "1s"))
        client.execute_sql("INSERT INTO breaker VALUES (1, 1, 0), (1, 2, 0)")
    set_clock_offset(cluster.root, offset_seconds)
    time.sleep(2)
    for line in (1, 2):
        time_text = f"{datetime.now(UTC) + timedelta(seconds=offset_seconds, milliseconds=-50)}"
        cluster.run_command("sql", "--site", 1, "-c", f"INSERT INTO flow VALUES (1, {line}, 1200, '{time_text}')")
    time.sleep(0.5)
    set_clock_offset(cluster.root, 0)
    time.sleep(5)
    with cluster.connect_client(1) as client:
        assert client.execute_sql("SELECT trip_count FROM breaker WHERE site = 1").rows == [(1,), (1,)]
        assert publish_overload(client, 2) == expected_count

    backup_file = cluster.root / "grid.backup"
    cluster.run_command("backup", backup_file).check_returncode()
    [directory] = cluster.destroy_nodes("1.0")
    cluster.start_nodes("1.0")
    source = ("backup", backup_file) if case.is_control else ("replica", directory)
    cluster.run_command("site", "recover", 1, "--accept-loss", "--from", *source).check_returncode()
    time.sleep(2)
    with cluster.connect_client(1) as client:
        trip_count = retry_call(case, lambda: publish_overload(client, 1))
        if trip_count != expected_count:
            rows = client.execute_sql("SELECT name, ends_at - now() FROM firmdb_hold_offs WHERE site = 1").rows
            hold_offs = {name: str(remaining) for name, remaining in rows}
            raise PromiseBroken(f"trip_count: expected {expected_count}, got {trip_count}; hold-offs: {hold_offs}")


run_case(check_hold_off)
