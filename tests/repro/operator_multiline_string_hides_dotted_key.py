"""A running node ignores an invalid cluster file.

Trigger: the file gets a multi-line string that contains an apostrophe, and then a key with 200,000 dots.
Expected: the node logs config_rejected.
Got: the check for deep keys takes the rest of the file for a string, and the node overflows its stack.
Control: the string has no apostrophe.
"""

import time

from harness import Case, expect_equal, run_case


def check_dotted_key(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    note = "its" if case.is_control else "it's"
    cluster.file.write_text(cluster.file.read_text() + f"note = '''{note}'''\n" + "a." * 200_000 + "a = 1\n")
    time.sleep(3)
    expect_equal("exited nodes", cluster.get_exited_nodes(), {})


run_case(check_dotted_key)
