"""A stream of criticality-0 additions starves a criticality-15 procedure that reads the sum and inserts a row.

Promised: less critical work delays critical work only for a bounded time; a snapshot read waits only for a write
that could commit below it.
Trigger: no fault. Eight clients add to one row. A procedure with a 300 ms deadline reads that row, and in the same
round inserts into another table at that site, which takes a lock.
Expected: it commits, as in the control, where the read is FOR UPDATE too.
Got: deadline_missed. A request with any lock takes a new timestamp after each wait, and the unlocked row has new
undecided intents by then.
"""

import collections
import threading
import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE area (site integer PRIMARY KEY, kwh bigint) WITH (site_column = site);
CREATE TABLE command (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE book_energy() LANGUAGE plpgsql AS $$ BEGIN UPDATE area SET kwh = kwh + 1 WHERE site = 0; END $$;
CREATE PROCEDURE issue_trip(command_id integer, INOUT total bigint) LANGUAGE plpgsql AS $$
BEGIN
    SELECT kwh INTO total FROM area WHERE site = 0 %s;
    INSERT INTO command VALUES (0, command_id);
END $$;
"""
CLIENT_COUNT, TRIP_COUNT = 8, 20


def trip_under_additions(case):
    cluster = case.start_cluster(site_count=3)
    clients = [cluster.connect_client(site) for site in range(3)]
    clients[0].apply_definitions(DEFINITIONS % ("FOR UPDATE" if case.is_control else ""))
    clients[0].execute_sql("INSERT INTO area VALUES (0, 0)")
    bookings, trips, is_done = [], [], threading.Event()

    def call_procedure(results, client, *arguments, **options):
        try:
            client.call_procedure(*arguments, timeout=0.3, **options)
            results.append("committed")
        except case.firmdb.Error as error:
            results.append(error.reason)

    def repeat_bookings(client):
        while not is_done.is_set():
            call_procedure(bookings, client, "book_energy")

    for index in range(CLIENT_COUNT):
        threading.Thread(target=repeat_bookings, args=(clients[1 + index % 2],)).start()
    for command_id in range(TRIP_COUNT):
        time.sleep(0.5)
        call_procedure(trips, clients[0], "issue_trip", [command_id, 0], criticality=15)
    is_done.set()
    summary = f"trips {dict(collections.Counter(trips))}, criticality 0 {dict(collections.Counter(bookings))}"
    if trips.count("committed") < 0.75 * TRIP_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(trip_under_additions)
