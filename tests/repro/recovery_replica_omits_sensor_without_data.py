"""docs/site-recovery.md, What a site keeps: a query over a recovered site's sensors fails until each has reported.

Trigger:  a meter at site 2 has reported only missing data, as a NaN in an integer column, which is what the MQTT
          connector publishes for a null. The site is recovered from a replica, and the other meter reports again.
Expected: the sum of both meters fails, as it did before the recovery.
Got:      it commits with one meter's value.
Control:  the NaN is in a float8 column.
"""

import math
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, PromiseBroken, run_case

SCHEMA = """CREATE TABLE meter (site int, id int, kw {}, at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = at, valid_for = '1min')"""


def check_sum(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)

    def publish_sample(meter: int, value: float) -> None:
        with cluster.connect_client(2) as feed:
            feed.publish_readings("meter", [(2, meter, value, datetime.now(UTC))])

    reader = cluster.connect_client(0)
    reader.apply_definitions(SCHEMA.format("float8" if case.is_control else "bigint"))
    publish_sample(1, 100)
    publish_sample(2, math.nan)
    recover_sites(cluster, [2], "replica", destroy_site(cluster, 2))
    publish_sample(1, 100)
    try:
        rows = reader.execute_sql("SELECT sum(kw) FROM meter").rows
    except case.firmdb.StaleReadingError as error:
        return f"the query failed: {error}"
    raise PromiseBroken(f"the sum of a meter of 100 kW and a meter without data is {rows}")


run_case(check_sum)
