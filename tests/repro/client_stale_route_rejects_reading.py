"""A valid, fresh sample is stored and its rules are evaluated.

Trigger: another client drops a reading table and creates it with one column fewer. Seconds later, a running feed
publishes its first row in the new form.
Expected: accepted.
Got: the client rejects it with "the row has 3 values for 4 columns", from its cached definition. The next call
works.
Control: the table is created again with the same columns.
"""

import time
from datetime import UTC, datetime

from harness import PromiseBroken, run_case

TABLE = """CREATE TABLE alarm (site int, id int, at timestamptz, {} PRIMARY KEY (site, id))
           WITH (site_column = site, time_column = at, valid_for = '5 s');"""


def check_publication(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    administrator, feed = cluster.connect_client(), cluster.connect_client()
    administrator.apply_definitions(TABLE.format("level int,"))
    feed.publish_readings("alarm", [(0, 1, datetime.now(UTC), 1)])
    administrator.apply_definitions("DROP TABLE alarm;" + TABLE.format("level int," if case.is_control else ""))
    time.sleep(2)
    try:
        feed.publish_readings("alarm", [(0, 1, datetime.now(UTC), 1)[: 4 if case.is_control else 3]])
    except case.firmdb.PublishError as error:
        raise PromiseBroken(error) from None


run_case(check_publication)
