"""A subscriber gets each record or a gap, and a cursor misses none.

Trigger: a signal whose Python handler raises (Ctrl-C, or a SIGALRM timeout) arrives while a thread waits in
next(stream), and a record arrives up to 100 ms later. The program catches the exception and goes on.
Expected: the record is still in the stream.
Got: the extension module has taken the record before the handler runs, so it is discarded without a gap. The
next acknowledgement moves the cursor past it.
Control: the handler does not raise.
"""

import os
import signal
import threading
import time

from harness import expect_equal, run_case

COMMAND_COUNT = 20


class ReloadRequested(Exception):
    pass


def check_commands(case):
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);"
    )

    def handle_signal(*_):
        if not case.is_control:
            raise ReloadRequested

    def write_commands():
        for index in range(COMMAND_COUNT):
            time.sleep(0.33)
            if index % 2 == 0:
                os.kill(os.getpid(), signal.SIGHUP)
                time.sleep(0.02)
            client.execute_sql("INSERT INTO command VALUES (0, $1)", [index])

    signal.signal(signal.SIGHUP, handle_signal)
    received = []
    with client.follow_changes(cursor="bay", raise_on_silence=False) as changes:
        threading.Thread(target=write_commands, daemon=True).start()
        while COMMAND_COUNT - 1 not in received:
            try:
                change = changes.read_record(20)
            except ReloadRequested:
                continue
            received.append(change.row[1])
            changes.acknowledge(change)
    expect_equal("commands received", received, list(range(COMMAND_COUNT)))


run_case(check_commands)
