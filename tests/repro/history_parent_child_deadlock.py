"""Two concurrent calls of one procedure deadlock through their parallel children until a deadline.

Promised: critical work commits in time.
Trigger: the procedure reads a total, writes at another site, and triggers a child that adds to the total. Each
call's validation waits for the other's prepared child, which waits for its own parent. Neither preempts the other.
Expected: two threads, each with one call at a time, never wait long, as in the control, whose child is
`sequential`.
Got: a call hangs for its whole 2 s timeout and aborts with deadline_missed. The rows are blocked meanwhile.
"""

import collections
import threading
import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE shed_total (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE TABLE feeder (site integer, id integer, is_open boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_to_total() LANGUAGE plpgsql AS $$ BEGIN UPDATE shed_total SET mw = mw + 1 WHERE site = 0; END $$;
CREATE PROCEDURE shed_feeder(feeder_id integer, INOUT total bigint) LANGUAGE plpgsql AS $$
BEGIN
    SELECT mw INTO total FROM shed_total WHERE site = 0;
    UPDATE feeder SET is_open = true WHERE site = 1 AND id = feeder_id;
    PERFORM trigger_transaction(add_to_total(), coupling => '%s');
END $$;
"""


def run_two_threads(case):
    client = case.start_cluster(site_count=3, replica_count=1).connect_client()
    client.apply_definitions(DEFINITIONS % ("sequential" if case.is_control else "parallel"))
    client.execute_sql("INSERT INTO shed_total VALUES (0, 0)")
    client.execute_sql("INSERT INTO feeder VALUES (1, 0, false), (1, 1, false)")
    results, end_time = [], time.monotonic() + 8

    def repeat_call(feeder_id):
        while (start_time := time.monotonic()) < end_time:
            try:
                client.call_procedure("shed_feeder", [feeder_id, 0], timeout=2, criticality=15)
                result = "committed"
            except case.firmdb.Error as error:
                result = error.reason
            results.append((result, f"{round(time.monotonic() - start_time)} s"))

    other = threading.Thread(target=repeat_call, args=(0,))
    other.start()
    repeat_call(1)
    other.join()
    if ("deadline_missed", "2 s") in results:
        raise PromiseBroken(dict(collections.Counter(results)))
    return dict(collections.Counter(results))


run_case(run_two_threads)
