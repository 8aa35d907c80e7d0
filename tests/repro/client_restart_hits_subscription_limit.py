"""A cursor resumes after any crash, and a site may have 256 cursors. No page limits subscriptions.

Trigger: a process that follows 150 cursors of one site is killed, and starts again at once.
Expected: all 150 resume.
Got: 44 fail with limit_exceeded, because the dead process's subscriptions count against a limit of 256 for 30 s.
Control: 100 cursors.
"""

import multiprocessing
import os
import signal

from harness import expect_equal, run_case


def check_restart(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cursor_count = 100 if case.is_control else 150

    def follow_cursors():
        client, streams, errors = cluster.connect_client(), [], []
        for index in range(cursor_count):
            try:
                streams.append(client.follow_changes(cursor=f"bay{index}"))
            except case.firmdb.Error as error:
                errors.append(str(error))
        return streams, errors

    def follow_and_crash():
        _streams = follow_cursors()
        os.kill(os.getpid(), signal.SIGKILL)

    first_run = multiprocessing.get_context("fork").Process(target=follow_and_crash)
    first_run.start()
    first_run.join(30)
    _, errors = follow_cursors()
    expect_equal(f"failed subscriptions {errors[:1]}", len(errors), 0)


run_case(check_restart)
