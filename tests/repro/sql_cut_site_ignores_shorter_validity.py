"""A site that has not heard of a shortened valid_for uses its readings for the old one.

Trigger:  site 1 is cut off, and ALTER TABLE shortens valid_for from 1 minute to 1 s. Site 1 then reads a sample that is
          2 s old.
Expected: the read fails with `stale_reading`.
Got:      it commits. ALTER TABLE has named the site in a warning.
Control:  no cut.
"""

from datetime import UTC, datetime, timedelta

from checkers.clock_offset import SCHEMA, expect_stale_sample
from harness import Case, run_case


def check_validity(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    administrator, client = cluster.connect_client(0), cluster.connect_client(1)
    administrator.apply_definitions(SCHEMA.replace("'1s'", "'1min'"))
    if not case.is_control:
        cluster.cut_links([(1, 0)], [(0, 0), (2, 0)])
    administrator.apply_definitions("ALTER TABLE flow SET (valid_for = '1s')")
    return expect_stale_sample(case, client, 1, datetime.now(UTC) - timedelta(seconds=2))


run_case(check_validity)
