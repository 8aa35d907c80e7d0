"""A transaction is answered by its deadline + 20 ms, and a deadline that is set bounds the wait for the catalog.

Trigger: the home site pauses for 4 s while a block with a deadline of 500 ms is open. Its next statement is COPY
FROM.
Expected: an error at about 500 ms.
Got: no answer until the site resumes, or for 10 s.
The control sends INSERT instead of COPY.
"""

import signal
import threading
import time

import harness
import psycopg


def check_answer_time(case):
    cluster = case.start_cluster()
    connection = psycopg.connect(cluster.start_gateway(), dbname="site1", autocommit=True)
    connection.execute("CREATE TABLE job (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    connection.execute("INSERT INTO job VALUES (1, 0)")
    connection.execute("BEGIN; SET LOCAL deadline = '500ms'")
    started_at = time.monotonic()
    connection.execute("INSERT INTO job VALUES (1, 1)")
    cluster.signal_nodes(signal.SIGSTOP, *cluster.get_site_nodes(1))
    threading.Timer(4, cluster.signal_nodes, [signal.SIGCONT, *cluster.get_site_nodes(1)]).start()
    try:
        if case.is_control:
            connection.execute("INSERT INTO job VALUES (1, 2)")
        else:
            with connection.cursor().copy("COPY job FROM STDIN") as copy:
                copy.write_row((1, 2))
    except psycopg.Error as error:
        seconds = time.monotonic() - started_at
        if seconds > 1.5:
            raise harness.PromiseBroken(f"{error.sqlstate} came after {seconds:.2f} s") from error
        return f"{error.sqlstate} came after {seconds:.2f} s"
    raise RuntimeError("the statement succeeded")


harness.run_case(check_answer_time)
