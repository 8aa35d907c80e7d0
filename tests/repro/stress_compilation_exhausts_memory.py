"""Compiling one statement of under 1 MiB runs a node out of memory.

Trigger: each node has RLIMIT_DATA = 1 GiB, or as many GiB as the first argument says. One DO block of 920 KB has
40,000 queries for all 252 columns of an empty table.
Expected: the statement runs or gets an error, and every node stays up.
Got: nothing bounds a compilation's memory, and the leader exits with out_of_memory. The client resends the
statement to each successor.
Control: 400 queries.
"""

from harness import PromiseBroken, run_case, wait_until
from support import start_limited_site

COLUMNS = ", ".join(f"value{index} integer" for index in range(250))


def check_promise(case):
    cluster = start_limited_site(case, int(case.arguments[0] if case.arguments else 1) << 30)
    client = cluster.connect_client()
    client.apply_definitions(
        f"CREATE TABLE w (site integer PRIMARY KEY, id integer, {COLUMNS}) WITH (site_column = site)"
    )
    body = "SELECT * INTO r FROM w;" * (400 if case.is_control else 40_000)
    try:
        client.execute_sql(f"DO $$ DECLARE r record; BEGIN {body} END $$", timeout=40)
        answer = "committed"
    except case.firmdb.Error as error:
        answer = f"{type(error).__name__}, {error.reason}"
    wait_until(cluster.get_exited_nodes, 1)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(
            f"{answer}; nodes exited: {exited}: {cluster.read_log(next(iter(exited))).splitlines()[-1][:120]}"
        )
    return answer


run_case(check_promise)
