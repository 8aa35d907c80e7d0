"""No Python program can follow a cursor at a restored site.

Trigger:  a backup is restored into a new cluster, and the manual's actuator starts there five times. `outcomes` uses
          the outcome stream.
Expected: it gets the gap from the stream, acknowledges it, and then receives commands.
Got:      follow_changes() itself raises StreamGapError at every start, so no stream can acknowledge the gap.
Control:  the cluster restarts instead.
"""

from harness import Case, PromiseBroken, run_case


def check_actuator(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(
            "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
        )
    backup_file = str(case.root / "grid.backup")
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()
    if case.is_control:
        cluster.start_nodes(*cluster.nodes)
        assert cluster.wait_until_healthy()
    else:
        cluster = case.start_cluster(site_count=1, replica_count=1)
        cluster.run_command("restore", backup_file).check_returncode()

    errors = []
    for command_id in range(5):
        client = cluster.connect_client()
        follow_stream = client.follow_outcomes if "outcomes" in case.arguments else client.follow_changes
        try:
            stream = follow_stream(cursor="bay", raise_on_silence=False)
        except case.firmdb.StreamGapError as error:
            errors.append(error)
            continue
        client.execute_sql("INSERT INTO command VALUES (0, $1)", [command_id], timeout=10)
        try:
            record = stream.read_record(10)
        except case.firmdb.StreamGapError as gap:
            stream.acknowledge(gap)
            record = stream.read_record(10)
        assert record is not None
        return f"start {command_id} received a record"
    raise PromiseBroken(f"all {len(errors)} subscriptions failed: {errors[-1]!r}")


run_case(check_actuator)
