"""A subscriber that resumes at its stored sequence number misses no record without an error.

Trigger: the cluster returns to copies of all its files while the subscriber is stopped, and then
commits more changes than it has lost.
Expected: the stored number fails, or every new change is delivered.
Got: the stream has reused the number, and the first new change is skipped without a gap.
Control: the cluster restarts from its current files.
"""

import shutil

from harness import Case, expect_equal, run_case


def check_stored_number(case: Case) -> str | None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    data, copy = cluster.root / "data", cluster.root / "copy"

    def restart_cluster(source=None, target=None):
        cluster.kill_nodes(*cluster.nodes)
        if source:
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
        cluster.start_nodes(*cluster.nodes)
        assert cluster.wait_until_healthy()
        return cluster.connect_client()

    cluster.connect_client().apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    client = restart_cluster(data, copy)
    client.execute_sql("INSERT INTO command VALUES (0, 1)")
    with client.follow_changes(start_sequence=0, raise_on_silence=False) as changes:
        stored_sequence = next(changes).sequence + 1
    client = restart_cluster() if case.is_control else restart_cluster(copy, data)
    client.execute_sql("INSERT INTO command VALUES (0, 2), (0, 3)")
    # A change is on the stream a little after its commit is answered.
    next(change for change in client.follow_changes(start_sequence=0, raise_on_silence=False) if change.row[1] == 3)
    try:
        changes = client.follow_changes(start_sequence=stored_sequence, raise_on_silence=False)
    except case.firmdb.InvalidRequestError as error:
        return str(error)
    expect_equal("the first new command", next(changes).row[1], 2)
    return None


run_case(check_stored_number)
