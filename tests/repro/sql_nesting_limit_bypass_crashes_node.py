"""A statement that the nesting check misjudges overflows the stack of each leader that receives it.

Trigger: `case` and `end` are valid column labels without AS. The check takes them for brackets, and so counts only
the longest run of UNIONs between such a pair, although all runs form one chain in the parse tree.
Expected: `limit_exceeded` or `invalid_request`.
Got: the leader and its successor die of SIGSEGV.
Control: the same statement with other labels.
"""

import harness

RUN_COUNT = 180
UNIONS_PER_RUN = 400


def check_statement(case: harness.Case) -> str:
    cluster = case.start_cluster(site_count=1)
    first_label, last_label = ("a", "b") if case.is_control else ("case", "end")
    run = f"SELECT 1, 1 {first_label}{' UNION SELECT' * UNIONS_PER_RUN} 1 {last_label}"
    outcome = "committed"
    try:
        cluster.connect_client().execute_sql(" UNION ".join([run] * RUN_COUNT))
    except case.firmdb.Error as error:
        outcome = error.reason
    harness.wait_until(cluster.get_exited_nodes, 1)
    harness.expect_equal("exited nodes", cluster.get_exited_nodes(), {})
    return f"the answer was {outcome}"


harness.run_case(check_statement)
