"""Two equally critical transactions deadlock until the earlier deadline, without any fault or load.

Promised: critical work commits in time; the higher-ranked transaction does not yield to the lower.
Trigger: `set_limits` has an intent on row A and waits at another site for the lock on row B. `scale_limit`, whose
deadline is earlier, holds that lock, and its snapshot read of A waits for the intent. Neither preempts the other.
Expected: two clients, each with one call at a time, commit everything, as in the control, which reads A FOR UPDATE.
Got: `scale_limit` hangs for its whole 2 s timeout and aborts with deadline_missed. Both rows are blocked meanwhile.
"""

import collections
import threading
import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE line (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE PROCEDURE set_limits() LANGUAGE plpgsql AS $$
BEGIN UPDATE line SET mw = 100 WHERE site = 0; UPDATE line SET mw = 100 WHERE site = 1; END $$;
CREATE PROCEDURE scale_limit() LANGUAGE plpgsql AS $$
DECLARE other_mw bigint;
BEGIN
    SELECT mw INTO other_mw FROM line WHERE site = 0 %s;
    UPDATE line SET mw = (mw + other_mw) / 2 WHERE site = 1;
END $$;
"""


def run_two_clients(case):
    cluster = case.start_cluster(site_count=3, replica_count=1)
    clients = [cluster.connect_client(site) for site in (0, 1)]
    clients[0].apply_definitions(DEFINITIONS % ("FOR UPDATE" if case.is_control else ""))
    clients[0].execute_sql("INSERT INTO line VALUES (0, 100), (1, 100)")
    counts, end_time = collections.Counter(), time.monotonic() + 8

    def repeat_call(client, procedure, timeout_seconds):
        while (start_time := time.monotonic()) < end_time:
            try:
                client.call_procedure(procedure, timeout=timeout_seconds, criticality=15)
                result = "committed"
            except case.firmdb.Error as error:
                result = error.reason
            counts[procedure, result, f"{round(time.monotonic() - start_time)} s"] += 1

    other = threading.Thread(target=repeat_call, args=(clients[0], "set_limits", 3))
    other.start()
    repeat_call(clients[1], "scale_limit", 2)
    other.join()
    if counts["scale_limit", "deadline_missed", "2 s"] > 0:
        raise PromiseBroken(dict(counts))
    return dict(counts)


run_case(run_two_clients)
