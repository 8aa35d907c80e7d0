"""A rule that trips a line, and a role that may disarm it."""

import time
from datetime import UTC, datetime
from typing import Any

from harness import Cluster

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8)
    WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE TABLE feeder (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET trip_count = trip_count + 1 WHERE site = p_site; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
    DO ALSO SELECT trigger_transaction(trip_line(NEW.site), deadline => '500ms');
CREATE ROLE dispatcher; GRANT ARM ON flow TO dispatcher; GRANT ARM ON feeder TO dispatcher"""


def connect_administrator_and_dispatcher(cluster: Cluster) -> tuple[Any, Any]:
    """Applies SCHEMA. The administrator's client is at site 0, and the dispatcher's at site 2."""
    administrator = cluster.connect_client()
    administrator.apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    dispatcher = cluster.connect_client(2, role="dispatcher")
    dispatcher.execute_sql("SELECT 1", timeout=5)
    return administrator, dispatcher


def count_trips_after_overload(client: Any, site: int = 0) -> int:
    client.execute_sql(f"INSERT INTO feeder VALUES ({site}, 0)", timeout=5)
    client.publish_readings("flow", [(site, datetime.now(UTC), 1000.0)])
    time.sleep(1)
    return int(client.execute_sql(f"SELECT trip_count FROM feeder WHERE site = {site}", timeout=5).rows[0][0])
