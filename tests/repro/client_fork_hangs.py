"""Every call ends by its timeout. No page forbids fork(), which multiprocessing uses by default.

Trigger: a process that has a Client forks. The child uses the inherited client, or only replaces it with its own.
Expected: the child gets an answer or an exception, and ends.
Got: it blocks for good, in the call or in the inherited client's destructor, and ignores Ctrl-C.
Control: the child leaves the inherited client alone and connects under another name.
"""

import contextlib
import multiprocessing

from harness import expect_equal, run_case


def check_children(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    clients = {"shared": cluster.connect_client()}

    def use_inherited_client():
        with contextlib.suppress(Exception):
            clients["shared"].execute_sql("SELECT 1", timeout=0.5)

    def replace_inherited_client():
        clients["shared"] = cluster.connect_client()
        clients["shared"].execute_sql("SELECT 1")

    def use_own_client():
        cluster.connect_client().execute_sql("SELECT 1")

    blocked = []
    for function in [use_own_client] if case.is_control else [use_inherited_client, replace_inherited_client]:
        child = multiprocessing.get_context("fork").Process(target=function)
        child.start()
        child.join(12)
        if child.is_alive():
            blocked.append(function.__name__)
            child.kill()
    expect_equal("children that are blocked after 12 s", blocked, [])


run_case(check_children)
