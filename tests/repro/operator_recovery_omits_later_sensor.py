"""docs/promises.md, P3: no committed transaction omitted a missing reading. A known issue.

Trigger:  a second generator at site 2 first reports after a backup. The site is lost, and recovered from that backup.
          Only the first generator reports again before a query sums them.
Expected: the query fails.
Got:      it commits with the first generator's power, because no surviving file names the second.
Control:  both generators report before the backup.
"""

from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, PromiseBroken, run_case

SCHEMA = """CREATE TABLE output (site int, unit int, mw float8, at timestamptz, PRIMARY KEY (site, unit))
WITH (site_column = site, time_column = at, valid_for = '1min')"""


def check_sum(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)

    def publish_units(*units: int) -> None:
        with cluster.connect_client(2) as feed:
            feed.publish_readings("output", [(2, unit, 100.0, datetime.now(UTC)) for unit in units])

    reader = cluster.connect_client(0)
    reader.apply_definitions(SCHEMA)
    publish_units(*((1, 2) if case.is_control else (1,)))
    backup_file = write_backup(cluster)
    publish_units(1, 2)
    destroy_site(cluster, 2)
    recover_sites(cluster, [2], "backup", backup_file)
    publish_units(1)
    try:
        rows = reader.execute_sql("SELECT sum(mw) FROM output").rows
    except case.firmdb.StaleReadingError as error:
        return f"the query failed: {error}"
    raise PromiseBroken(f"the sum of two generators of 100 MW is {rows}")


run_case(check_sum)
