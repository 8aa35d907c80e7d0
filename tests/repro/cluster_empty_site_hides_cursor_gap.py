"""docs/event-log.md: an actuator misses no command without being told. A site on empty disks refuses clients.

Trigger:  a site is lost with a committed command that its actuator has not received. The new nodes start on empty
          directories, which is step 2 of a recovery, and the actuator starts again before step 3. That is usual: those
          nodes end its old stream with an error. The site is then recovered from a complete replica.
Expected: the subscription is refused, or reports a gap, upon which the actuator reads the present rows.
Got:      the empty nodes create the cursor, and the stream is live through the recovery without a gap. The table has
          the command, and the actuator never learns of it. Its next acknowledgement ends the gap for good.
Control:  the actuator starts after the recovery, and gets the gap.
"""

import time

from checkers.cluster_support import ShardedCluster, retry_call
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE command (site int, breaker int, PRIMARY KEY (site, breaker)) WITH (site_column = site)"
INSERT = "INSERT INTO command VALUES (2, $1) ON CONFLICT DO NOTHING"


def check_actuator(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.start_all()
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)

    def follow_cursor():
        return cluster.connect_client(2).follow_changes(site=2, cursor="bay", raise_on_silence=False)

    with follow_cursor() as changes:
        client.execute_sql(INSERT, [1])
        changes.acknowledge(changes.read_record(5))
    client.execute_sql(INSERT, [2])
    time.sleep(1)
    [directory] = cluster.destroy_nodes("2.0")
    cluster.start_nodes("2.0")
    assert wait_until(lambda: "empty disks" in str(cluster.get_status()["nodes"]["2.0"].get("warnings")), 20)

    changes = None
    try:
        changes = None if case.is_control else follow_cursor()
    except case.firmdb.Error as error:
        print(f"the empty site refuses the subscription: {error}")
    cluster.run_command("site", "recover", 2, "--from", "replica", directory, "--accept-loss").check_returncode()
    changes = changes or retry_call(case, follow_cursor)
    retry_call(case, lambda: client.execute_sql(INSERT, [3]))

    breakers = []
    try:
        while (change := changes.read_record(3)) is not None:
            breakers.append(change.row[1])
            changes.acknowledge(change)
    except (case.firmdb.StreamGapError, case.firmdb.InvalidRequestError) as error:
        return f"the actuator is told: {error}"
    rows = client.execute_sql("SELECT breaker FROM command").rows
    assert rows == [(1,), (2,), (3,)] and 3 in breakers, (rows, breakers)
    if 2 not in breakers:
        raise PromiseBroken(f"the table has the commands {rows}; the actuator got 1 and {breakers}, and no gap")
    return "the actuator got every command"


run_case(check_actuator)
