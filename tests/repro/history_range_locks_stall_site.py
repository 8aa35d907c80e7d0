"""One criticality-0 transaction block with many range reads stops its site for seconds at a time.

Promised: less critical lock holders and large reads delay critical work only for a bounded time.
Trigger: no fault. A block calls, ten times, a procedure that reads 4,000 key ranges of an empty table, within all
limits. Meanwhile a client writes another table at criticality 15, with 300 ms deadlines.
Expected: those writes commit, as in the control, where the procedure reads 4,000 single keys.
Got: nearly all are refused or unknown, because each lock is compared with all earlier range locks on the leader's
thread. With three replicas (argument 3), the client's replay stalls each new leader in turn.
"""

import collections
import contextlib
import threading
import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE inspection (site integer, line integer, number integer, PRIMARY KEY (site, line, number))
    WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE trip_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 0; END $$;
CREATE PROCEDURE check_lines(batch integer) LANGUAGE plpgsql AS $$
BEGIN
    FOR step IN 1..4000 LOOP
        PERFORM number FROM inspection WHERE site = 0 AND line = batch * 4000 + step %s;
    END LOOP;
END $$;
"""


def trip_beside_report(case):
    client = case.start_cluster(
        site_count=1, replica_count=int(case.arguments[0]) if case.arguments else 1
    ).connect_client()
    client.apply_definitions(DEFINITIONS % ("AND number = 0" if case.is_control else ""))

    def run_report():
        with contextlib.suppress(case.firmdb.Error), client.begin_transaction(timeout=15) as transaction:
            for batch in range(10):
                transaction.execute_sql("CALL check_lines($1)", [batch])

    report = threading.Thread(target=run_report)
    report.start()
    counts, start_time = collections.Counter(), time.monotonic()
    while report.is_alive():
        try:
            client.call_procedure("trip_breaker", timeout=0.3, criticality=15)
            counts["committed"] += 1
        except case.firmdb.Error as error:
            counts[type(error).__name__] += 1
        time.sleep(0.01)
    summary = f"trips in {time.monotonic() - start_time:.1f} s: {dict(counts)}"
    if counts.total() - counts["committed"] > 5:
        raise PromiseBroken(summary)
    return summary


run_case(trip_beside_report)
