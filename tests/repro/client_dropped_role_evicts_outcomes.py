"""docs/security.md: dropping a role is the remedy for its leaked key.

Trigger: a client whose role has been dropped makes 30 calls with an argument of 1 MB. Each is denied.
Expected: denied calls have no effect on other roles.
Got: the site logs and retains each with its whole argument, which evicts all other outcomes: get_outcome no
longer resolves a commit of a second ago, and an outcome cursor has a gap.
Control: the denied calls have short arguments.
"""

import contextlib

from harness import expect_equal, run_case


def check_outcome_is_retained(case):
    cluster = case.start_cluster(site_count=1, replica_count=3)
    client = cluster.connect_client()
    client.apply_definitions("""
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
                                CREATE ROLE retired;""")
    cluster.run_command("credentials", "issue", "--role", "retired").check_returncode()
    client.apply_definitions("DROP ROLE retired")
    client.follow_outcomes(cursor="bay").close()
    transaction_id = client.execute_sql("INSERT INTO command VALUES (0, 1)").transaction_id
    with contextlib.suppress(case.firmdb.Error):
        retired = cluster.connect_client(role="retired")
        for _ in range(30):
            with contextlib.suppress(case.firmdb.Error):
                retired.call_procedure("upload", ["x" * (10 if case.is_control else 1_000_000)])
    outcome = client.get_outcome(transaction_id)
    missed_count = client.execute_sql("SELECT missed_records FROM firmdb_cursors").rows[0][0]
    expect_equal(
        "status, reason and the cursor's missed records",
        (outcome.status, outcome.reason, missed_count),
        ("committed", "none", 0),
    )


run_case(check_outcome_is_retained)
