"""After 08007, looking the id up in its home's firmdb_transactions tells whether to retry.

Trigger: the home site stops hearing the other sites for 2 s while its clients commit.
Expected: for a transaction that can still commit, the documented lookup returns a row (such as `outcome_unknown`)
or fails.
Got: it succeeds with no row, 1.5 s after the deadline, exactly as for a transaction that never arrived. After the
repair the transaction is committed, so a client that retried has applied it twice. The control makes the lookups
after the repair.
"""

import concurrent.futures
import itertools
import re
import threading
import time

import harness
import psycopg

LOOKUP = "SELECT status FROM firmdb_transactions WHERE site = 1 AND id = %s"


def write_until_error(connection, numbers, should_stop):
    """Returns (number, transaction id) if the error is 08007."""
    while not should_stop.is_set():
        number = next(numbers)
        try:
            connection.execute("INSERT INTO payment VALUES (1, %s), (2, %s)", [number, number])
        except psycopg.Error as error:
            if error.sqlstate == "08007":
                return number, re.search(r"transaction (\S+):", error.diag.message_detail)[1]
            time.sleep(0.01)
    return None


def check_lookup(case):
    cluster = case.start_cluster()
    dsn = cluster.start_gateway() + " dbname=site1"
    admin = psycopg.connect(dsn, autocommit=True)
    admin.execute("CREATE TABLE payment (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    writers = [psycopg.connect(dsn, autocommit=True, options="-c deadline=300ms") for _ in range(16)]
    numbers, end_time = itertools.count(), time.monotonic() + 40
    while time.monotonic() < end_time:
        should_stop = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(len(writers)) as pool:
            futures = [pool.submit(write_until_error, writer, numbers, should_stop) for writer in writers]
            time.sleep(0.3)
            cluster.cut_links(
                cluster.get_site_nodes(0) + cluster.get_site_nodes(2), cluster.get_site_nodes(1), is_one_way=True
            )
            should_stop.set()
        unknown = [future.result() for future in futures if future.result()]
        answers = {}
        if unknown and not case.is_control:
            time.sleep(1.5)
            for number, transaction_id in unknown:
                try:
                    answers[number] = admin.execute(LOOKUP, [transaction_id]).fetchall()
                except psycopg.Error as error:
                    answers[number] = error.sqlstate
        cluster.repair_links()
        time.sleep(2 if unknown else 0.5)
        if case.is_control:
            answers = {number: admin.execute(LOOKUP, [transaction_id]).fetchall() for number, transaction_id in unknown}
        committed = [
            number
            for number in answers
            if admin.execute("SELECT 1 FROM payment WHERE site = 2 AND id = %s", [number]).fetchall()
        ]
        if committed:
            harness.expect_equal(
                f"empty lookups among {len(committed)} commits that were answered with 08007",
                sum(answers[number] == [] for number in committed),
                0,
            )
            return
    raise TimeoutError("no commit was answered with 08007")


harness.run_case(check_lookup)
