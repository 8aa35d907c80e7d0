"""An invalid cluster file is ignored with `config_rejected`.

Trigger:  the file gains a key with 50,000 dots (100 KB).
Expected: every node logs `config_rejected` and continues.
Got:      every node that reads it dies of SIGSEGV within half a second. So do running clients.
Control:  the key has 1,000 dots.
"""

import time

from harness import Case, expect_equal, run_case


def check_nodes(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, settings="preallocated_log_bytes = 4096\n")
    key = "a" + ".a" * (1000 if case.is_control else 50_000)
    cluster.file.write_text(f"{key} = 1\n{cluster.file.read_text()}")
    time.sleep(3)
    expect_equal("the exited nodes", cluster.get_exited_nodes(), {})


run_case(check_nodes)
