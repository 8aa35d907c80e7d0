"""A stream of criticality-0 guards starves a criticality-15 write to the guarded row.

Promised: less critical work delays critical work only for a bounded time; it yields first.
Trigger: no fault. Eight clients repeat a criticality-0 write that raises unless a breaker is closed. Its site
promises that guard. A trip with criticality 15 and a 300 ms deadline opens the breaker.
Expected: the trip commits, as in the control, whose clients read the breaker instead of guarding it.
Got: deadline_missed. While the trip waits for the promises that it has preempted, the site grants new ones.
"""

import collections
import threading
import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE breaker (site integer PRIMARY KEY, closed integer NOT NULL) WITH (site_column = site);
CREATE TABLE meter (site integer, id integer, kwh bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE set_breaker(state integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET closed = state WHERE site = 0; END $$;
CREATE PROCEDURE book_energy(meter_id integer) LANGUAGE plpgsql AS $$
DECLARE state integer;
BEGIN
    SELECT closed INTO state FROM breaker WHERE site = 0;
    IF %s < 1 THEN RAISE EXCEPTION 'the breaker is open'; END IF;
    UPDATE meter SET kwh = kwh + 1 WHERE site = 1 AND id = meter_id;
END $$;
"""
CLIENT_COUNT, TRIP_COUNT = 8, 20


def trip_under_guards(case):
    cluster = case.start_cluster(site_count=3)
    clients = [cluster.connect_client(site) for site in range(3)]
    clients[0].apply_definitions(DEFINITIONS % ("coalesce(state, 0)" if case.is_control else "state"))
    clients[0].execute_sql("INSERT INTO breaker VALUES (0, 1)")
    bookings, trips, is_done = [], [], threading.Event()

    def call_procedure(results, client, *arguments, **options):
        try:
            client.call_procedure(*arguments, **options)
            results.append("committed")
        except case.firmdb.Error as error:
            results.append(error.reason)

    def repeat_bookings(meter_id):
        while not is_done.is_set():
            call_procedure(bookings, clients[1 + meter_id % 2], "book_energy", [meter_id], timeout=0.3)

    for meter_id in range(CLIENT_COUNT):
        threading.Thread(target=repeat_bookings, args=(meter_id,)).start()
    for _ in range(TRIP_COUNT):
        call_procedure([], clients[0], "set_breaker", [1], criticality=15)
        time.sleep(0.7)
        call_procedure(trips, clients[0], "set_breaker", [0], timeout=0.3, criticality=15)
    is_done.set()
    summary = f"trips {dict(collections.Counter(trips))}, criticality 0 {dict(collections.Counter(bookings))}"
    if trips.count("committed") < 0.75 * TRIP_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(trip_under_guards)
