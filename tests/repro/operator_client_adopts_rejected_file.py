"""A cluster file that removes a site is wholly ignored.

Trigger:  the cluster file is replaced by an earlier version that lacks the last site.
Expected: running clients ignore it, as the nodes do with `config_rejected`.
Got:      the clients adopt it, close their sessions with that healthy site, and are refused.
Control:  the file is replaced by an invalid one.
"""

import time

from harness import Case, PromiseBroken, run_case


def check_client(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1, settings="preallocated_log_bytes = 4096\n")
    client = cluster.connect_client(2)
    text = cluster.file.read_text()
    earlier_text = text[: text.rindex("[[sites]]")] + text[text.index("[process]") :]
    cluster.file.write_text("invalid" if case.is_control else earlier_text)
    time.sleep(3)
    assert "config_rejected" in cluster.read_log((2, 0))
    try:
        client.execute_sql("SELECT 1", timeout=2)
    except case.firmdb.RefusedError as error:
        raise PromiseBroken(f"the nodes ignore the file, but the client gets: {error}") from error


run_case(check_client)
