"""A disarming that a role makes after its REVOKE does not spread, also if its site restarts with a corrected clock.

Trigger:  site 2 is cut off, and its clock is an hour ahead. ARM is revoked, and 3 s later the role disarms a rule at
          site 2. That site restarts with a corrected clock, and the links are repaired.
          `valid`: the disarming precedes the REVOKE, and must spread.
Expected: the rule stays armed at the other sites, and trips the line.
Got:      they adopt the disarming.
Control:  the clock is corrected without a restart.
"""

import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8)
    WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE TABLE feeder (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET trip_count = trip_count + 1 WHERE site = p_site; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
    DO ALSO SELECT trigger_transaction(trip_line(NEW.site), deadline => '500ms');
CREATE ROLE dispatcher; GRANT ARM ON flow TO dispatcher; GRANT ARM ON feeder TO dispatcher"""


def count_trips_after_overload(client: Any) -> int:
    client.execute_sql("INSERT INTO feeder VALUES (0, 0)", timeout=5)
    client.publish_readings("flow", [(0, datetime.now(UTC), 1000.0)])
    time.sleep(1)
    return int(client.execute_sql("SELECT trip_count FROM feeder WHERE site = 0", timeout=5).rows[0][0])


def set_clock_offset(path: Path, offset_seconds: float) -> dict[str, str]:
    """Returns the environment of processes that follow the offset in `path`. Running ones do so within 1 s."""
    path.with_suffix(".next").write_text(f"{offset_seconds:+}\n")
    return {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(path.with_suffix(".next").rename(path)),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


def check_arming(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes((0, 0), (1, 0))
    cluster.start_nodes((2, 0), environment=set_clock_offset(cluster.root / "offset", 0))
    assert cluster.wait_until_healthy()
    administrator = cluster.connect_client()
    administrator.apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    dispatcher = cluster.connect_client(2, role="dispatcher")
    dispatcher.execute_sql("SELECT 1", timeout=5)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    set_clock_offset(cluster.root / "offset", 3600)
    time.sleep(4)
    is_valid = "valid" in case.arguments
    steps = [
        lambda: administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher"),
        lambda: dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2),
    ]
    for step in reversed(steps) if is_valid else steps:
        step()
        time.sleep(3)
    if not case.is_control:
        cluster.kill_nodes((2, 0))
        time.sleep(3)
    environment = set_clock_offset(cluster.root / "offset", 0)
    if not case.is_control:
        cluster.start_nodes((2, 0), environment=environment)
    time.sleep(3)
    cluster.repair_links()
    time.sleep(6)
    expect_equal("trips at site 0", count_trips_after_overload(administrator), 0 if is_valid else 1)


run_case(check_arming)
