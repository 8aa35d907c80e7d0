"""An AbortedError means that nothing was written.

Trigger: a site's followers are paused for longer than request_timeout during drop_cursor.
Expected: OutcomeUnknownError, as for apply_definitions, or a cursor that still exists.
Got: DeadlineMissedError, a subclass of AbortedError, and the cursor is dropped when the followers return.
Stream.acknowledge takes the same path.
Control: nothing is paused.
"""

import signal
import time

from harness import expect_equal, run_case


def check_status(case):
    cluster = case.start_cluster(
        site_count=1, replica_count=3, settings="[replication]\nmin_election_timeout_ms = 200\n"
    )
    client = cluster.connect_client(request_timeout=2)
    client.follow_changes(cursor="bay").close()
    followers = set(cluster.nodes) - {cluster.find_leader(0)}
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, *followers)
    try:
        client.drop_cursor("bay")
        return "the call succeeded"
    except (case.firmdb.AbortedError, case.firmdb.RefusedError) as error:
        name = type(error).__name__
    except case.firmdb.OutcomeUnknownError:
        return "the outcome was reported as unknown"
    cluster.signal_nodes(signal.SIGCONT, *followers)
    cluster.wait_until_healthy()
    time.sleep(0.5)
    expect_equal(f"cursors after {name}", client.execute_sql("SELECT name FROM firmdb_cursors").rows, [("bay",)])


run_case(check_status)
