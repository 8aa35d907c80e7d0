"""docs/cpp-client.md: get_outcome gives aborted / no_effect only for an id under which nothing was written.

Trigger: site 0 is lost, and its new node waits for `firmdb site recover`. An application that starts meanwhile runs its
CREATE TABLE IF NOT EXISTS, and then looks up a commit that was homed at site 0.
Expected: the outcome is unknown.
Got: the empty site accepts the definition as a new cluster's, and then reports no_effect.
Control: the application defines nothing.
"""

import contextlib
import shutil
import time

from harness import Case, expect_equal, run_case

SCHEMA = "CREATE TABLE IF NOT EXISTS feeder (site int PRIMARY KEY) WITH (site_column = site)"
LOST_NODE = (0, 0)
TIMEOUT_SECONDS = 2


def check_outcome(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    writer = cluster.connect_client(0)
    writer.apply_definitions(SCHEMA)
    result = writer.execute_sql("INSERT INTO feeder VALUES (0), (1)", timeout=TIMEOUT_SECONDS)
    writer.close()
    cluster.kill_nodes(LOST_NODE)
    shutil.rmtree(cluster.get_data_directory(LOST_NODE))
    cluster.start_nodes(LOST_NODE)
    time.sleep(TIMEOUT_SECONDS + 1)

    application = cluster.connect_client(1)
    if not case.is_control:
        with contextlib.suppress(case.firmdb.Error):
            application.apply_definitions(SCHEMA)
    expect_equal("status", application.get_outcome(result.transaction_id).status, "outcome_unknown")


run_case(check_outcome)
