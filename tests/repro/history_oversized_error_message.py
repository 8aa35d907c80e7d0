"""An abort's error message is logged without a size limit, so a 70-byte SELECT stops a site.

Promised: exceeding a limit is an error; a running majority keeps a shard available.
Trigger: no fault. In a transaction block, a role with only SELECT looks up a missing reading by a 3 MiB key,
which the error message quotes.
Expected: the transaction aborts and every node keeps running, as in the control with a 1 MB key.
Got: home's leader fails the assertion on the size of a log entry. The client resends the request, so its
successor does too, and the site has no majority.
"""

import time

from harness import expect_equal, run_case

DEFINITIONS = """
CREATE TABLE flow (site integer, sensor text, mw integer, sampled_at timestamptz, PRIMARY KEY (site, sensor))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE ROLE viewer;
GRANT SELECT ON flow TO viewer;
"""


def select_missing_reading(case):
    cluster = case.start_cluster(site_count=1)
    cluster.connect_client().apply_definitions(DEFINITIONS)
    cluster.run_command("credentials", "issue", "--role", "viewer").check_returncode()
    key_length = 1_000_000 if case.is_control else 3 * 2**20 - 40
    try:
        with cluster.connect_client(role="viewer").begin_transaction(timeout=3) as transaction:
            transaction.execute_sql(f"SELECT mw FROM flow WHERE site = 0 AND sensor = repeat('x', {key_length})")
        answer = "committed"
    except case.firmdb.Error as error:
        answer = f"{type(error).__name__} {error.reason}"
    time.sleep(1)
    last_lines = {node: cluster.read_log(node).splitlines()[-1] for node in cluster.get_exited_nodes()}
    expect_equal(f"nodes that exited after {answer}", last_lines, {})
    return answer


run_case(select_missing_reading)
