"""Clients adopt a cluster file that the nodes reject, once it is saved a second time.

Trigger: the cluster file is replaced by a version that lacks the last site, and is written again 3 s later.
Expected: running clients ignore it both times, as the nodes do with `config_rejected`.
Got: the clients adopt the second copy, close their sessions with that healthy site, and are refused.
Control: the file is written once.
"""

import time

from harness import Case, PromiseBroken, run_case


def check_client(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(2)
    text = cluster.file.read_text()
    earlier_text = text[: text.rindex("[[sites]]")] + text[text.index("[process]") :]
    for _ in range(1 if case.is_control else 2):
        cluster.file.write_text(earlier_text)
        time.sleep(3)
    assert "config_rejected" in cluster.read_log((2, 0))
    assert not cluster.get_exited_nodes()
    try:
        client.execute_sql("SELECT 1", timeout=2)
    except case.firmdb.RefusedError as error:
        raise PromiseBroken(f"the nodes ignore the file, but the client gets: {error}") from error


run_case(check_client)
