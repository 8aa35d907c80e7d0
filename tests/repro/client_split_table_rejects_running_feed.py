"""docs/rules.md: a fresh, valid sample is stored. docs/cpp-client.md: a replaced table rejects rows only if it has
other columns, and then with `catalog_changed`.

Trigger:  an operator splits a reading table, which takes DROP and CREATE. A running feed then publishes a frame. With
          the argument `home_down`, the feed's home is another site, which is down, and the frame is 5 s later.
Expected: the rows are accepted.
Got:      those of the other shards are rejected with `invalid_request`, and are not sent again. That refreshes no
          route, so it lasts until the home site's next reply to a Hello: 50 ms, up to 7 s with many clients, or for as
          long as that site is down.
Control:  the table is created again without a shard column.
"""

import time
import warnings
from datetime import UTC, datetime

from checkers.client_support import start_sharded_cluster
from harness import Case, PromiseBroken, run_case

TABLE = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
WITH (site_column = site, {} time_column = sampled_at, valid_for = '5s');
"""


def check_feed(case: Case) -> str:
    is_home_down = "home_down" in case.arguments
    cluster = start_sharded_cluster(case, [2, 1])
    operator, feed = cluster.connect_client(), cluster.connect_client(1 if is_home_down else 0)
    warnings.simplefilter("ignore")

    def publish_frame() -> None:
        feed.publish_readings("flow", [(0, line, 1.0, datetime.now(UTC)) for line in range(64)])

    round_count = 1 if is_home_down else 10
    for _ in range(round_count):
        operator.apply_definitions("DROP TABLE IF EXISTS flow;" + TABLE.format(""))
        time.sleep(0.5)
        publish_frame()
        if is_home_down:
            cluster.kill_nodes((1, 0, 0))
        operator.apply_definitions("DROP TABLE flow;" + TABLE.format("" if case.is_control else "shard_column = line,"))
        time.sleep(5 if is_home_down else 0)
        try:
            publish_frame()
        except case.firmdb.PublishError as error:
            raise PromiseBroken(f"{error.reason}: {error}") from error
    return f"each of {round_count} frames was accepted"


run_case(check_feed)
