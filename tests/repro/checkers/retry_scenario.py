"""Common code of the retry scripts. Line 1 is shed at site 1, and all other lines at site 2, which is cut off once."""

import time
from collections.abc import Mapping
from datetime import UTC, datetime

from harness import Case

SCHEMA = """
CREATE TABLE frequency (site integer PRIMARY KEY, hz float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE flow (site integer, line integer, excess bigint, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE reserve (site integer, line integer, mw bigint, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE TABLE relief (site integer, line integer, mw bigint, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE TABLE command (site integer, breaker integer, mw bigint, PRIMARY KEY (site, breaker)) WITH (site_column = site);
CREATE TABLE scheme (site integer PRIMARY KEY, pending_count integer, acted_at timestamptz) WITH (site_column = site);
CREATE PROCEDURE shed(p_line integer, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN {child} END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
DECLARE v_line integer; v_mw bigint; v_total bigint;
BEGIN {parent} END $$;
CREATE RULE underfrequency AS ON UPDATE TO frequency WHERE NEW.hz < 49.8
DO ALSO SELECT trigger_transaction(run_scheme(), deadline => '300ms');
"""
ADD_RELIEF = "UPDATE relief SET mw = mw + p_mw WHERE site = least(p_line, 2) AND line = p_line;"


class RetryScenario:
    def __init__(self, case: Case, parent: str, child: str = ADD_RELIEF) -> None:
        self.cluster = case.start_cluster(replica_count=1)
        self.client = self.cluster.connect_client()
        self.client.apply_definitions(SCHEMA.format(parent=parent, child=child))
        for line in range(6):
            self.run_sql(f"INSERT INTO reserve VALUES (0, {line}, 1000)")
            self.run_sql(f"INSERT INTO relief VALUES ({min(line, 2)}, {line}, 0)")
        self.run_sql("INSERT INTO scheme VALUES (0, 0, '2020-01-01')")

    def run_sql(self, statement: str) -> list[tuple[object, ...]]:
        return self.client.execute_sql(statement, timeout=10).rows

    def read_relief(self) -> dict[object, object]:
        return dict(self.run_sql("SELECT line, mw FROM relief WHERE mw <> 0"))

    def publish_samples(self, sample_count: int, excess_by_line: Mapping[int, int]) -> None:
        for _ in range(sample_count):
            now = datetime.now(UTC)
            if excess_by_line:
                self.client.publish_readings("flow", [(0, line, mw, now) for line, mw in excess_by_line.items()])
            self.client.publish_readings("frequency", [(0, 49.5, now)])
            time.sleep(0.2)

    def fail_child(self, excess_by_line: Mapping[int, int], expected_relief: Mapping[int, int]) -> None:
        """Commits the parent while site 2 is cut off, and returns after its readings have expired."""
        self.cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
        time.sleep(0.5)
        self.publish_samples(1, excess_by_line)
        time.sleep(0.7)
        self.cluster.repair_links()
        time.sleep(1.5)
        assert self.read_relief() == expected_relief, "only the child at site 2 should have failed"
        changed_rows = self.run_sql("SELECT 1 FROM reserve WHERE mw < 1000")
        changed_rows += self.run_sql("SELECT 1 FROM scheme WHERE acted_at > '2021-01-01'")
        assert changed_rows, "the parent should have committed"
