"""The sites reject a revoked role's change, also if some earlier arming change has a future date.

Trigger:  while the clock of site 2 is an hour ahead, an administrator arms another rule there. The clock is corrected.
          Later site 2 is cut off, ARM is revoked, and the role disarms a rule there. The links are repaired.
Expected: the rule stays armed at site 0, and trips the line.
Got:      the disarming spreads, because the REVOKE takes effect only after the future date.
Control:  the clock stays correct.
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
    administrator.apply_definitions(
        "CREATE RULE other AS ON UPDATE TO flow WHERE NEW.mw < 0 DO ALSO SELECT trigger_transaction(trip_line(1))"
    )
    set_clock_offset(cluster.root / "offset", 0 if case.is_control else 3600)
    time.sleep(4)
    cluster.connect_client(2).execute_sql("CALL arm_rule('other')", timeout=2)
    set_clock_offset(cluster.root / "offset", 0)
    time.sleep(4)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    time.sleep(1.5)
    dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2)
    cluster.repair_links()
    time.sleep(5)
    expect_equal("trips at site 0", count_trips_after_overload(administrator), 1)


run_case(check_arming)
