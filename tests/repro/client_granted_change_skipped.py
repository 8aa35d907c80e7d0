"""A subscriber gets each record that its role may read, and a cursor misses none without a gap.

Trigger: no fault. One atomic script grants an actuator SELECT on an existing table and creates 1,000 rules that
write to it. One fires at once at site 0, and its command is stored at site 2, 15 ms away, which the actuator
follows.
Expected: the actuator gets the command, which was written after the grant.
Got: site 2 applies the write before it has the new catalog version, and hides the change without a gap. The
actuator's next acknowledgement moves its cursor past it.
Control: the grant is a script of its own.
"""

import contextlib
import threading
import time
from datetime import UTC, datetime

from harness import expect_equal, run_case

BAY_COUNT, RULE_COUNT = 10, 1000


def check_commands(case):
    cluster = case.create_cluster(
        replica_count=1, settings="[network]\nrtt_ms = [[0, 5, 15], [5, 0, 15], [15, 15, 0]]\n"
    )
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    client = cluster.connect_client()
    client.apply_definitions(
        """
        CREATE TABLE flow (site int, id int, mw float8, at timestamptz, PRIMARY KEY (site, id))
            WITH (site_column = site, time_column = at, valid_for = '2 s');
        CREATE ROLE actuator;"""
        + "".join(
            f"""
        CREATE TABLE command{bay} (site int PRIMARY KEY, bay int) WITH (site_column = site);
        CREATE PROCEDURE trip{bay}() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command{bay} VALUES (2, {bay}); END $$;
        """
            for bay in range(BAY_COUNT)
        )
    )
    cluster.run_command("credentials", "issue", "--role", "actuator").check_returncode()
    actuator = cluster.connect_client(2, role="actuator")

    def publish_overloads():
        for _ in range(60_000):
            with contextlib.suppress(case.firmdb.PublishError):
                client.publish_readings("flow", [(0, 1, 1000.0, datetime.now(UTC))])
            time.sleep(0.001)

    def read_bays(changes):
        while change := changes.read_record(2):
            yield change.row[1]
            changes.acknowledge(change)

    threading.Thread(target=publish_overloads, daemon=True).start()
    with actuator.follow_changes(cursor="bays", raise_on_silence=False) as changes:
        for bay in range(BAY_COUNT):
            scripts = [
                f"GRANT SELECT ON command{bay} TO actuator;",
                "".join(
                    f"CREATE RULE overload{bay}_{line} AS ON UPDATE TO flow WHERE NEW.id = {line} AND NEW.mw > 900 "
                    f"DO ALSO SELECT trigger_transaction(trip{bay}());"
                    for line in range(1, RULE_COUNT + 1)
                ),
            ]
            for script in scripts if case.is_control else ["".join(scripts)]:
                client.apply_definitions(script)
            time.sleep(0.23)
        written = [row[1] for bay in range(BAY_COUNT) for row in actuator.scan_table(f"command{bay}")] + [99]
        client.execute_sql("UPDATE command0 SET bay = 99 WHERE site = 2")
        received = list(read_bays(changes))
    with actuator.follow_changes(cursor="bays", raise_on_silence=False) as changes:
        received += read_bays(changes)
    expect_equal("commands received, also after resuming the cursor", sorted(set(received)), written)
    return f"received {received}"


run_case(check_commands)
