"""P3: committed transactions are serializable. That assumes nothing.

Trigger: a procedure reads a frame of a sensor at site 0 and a limit at site 2, and then opens a breaker. Site 2 answers
0.4 s late; a wide-area round trip leaves the same interval, only shorter. Meanwhile another transaction sees that the
breaker is closed, retires the sensor as faulty, and commits.
Expected: the procedure aborts. In either serial order, the second one finds the breaker open or the sensor missing.
Got: both commit. A closed range is not validated, although a DELETE of its sensor makes it unreadable.
Control: the procedure reads the sensor's latest sample from the table itself.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from checkers.signals_support import get_time
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE tie_flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s', history = '30s');
CREATE TABLE flow_limit (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE check_flow(p_frame timestamptz) LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT mw FROM %s WHERE site = 0 AND line = 1 AND sampled_at = p_frame)
            > (SELECT mw FROM flow_limit WHERE site = 2) THEN
        UPDATE breaker SET is_open = true WHERE site = 0;
    END IF;
END $$;
CREATE PROCEDURE retire_sensor(OUT is_retired boolean) LANGUAGE plpgsql AS $$ BEGIN
    is_retired := NOT (SELECT is_open FROM breaker WHERE site = 0);
    IF is_retired THEN DELETE FROM tie_flow WHERE site = 0 AND line = 1; END IF;
END $$;
"""


def check_serial_order(case: Case) -> str:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    operator, engineer = cluster.connect_client(), cluster.connect_client()
    operator.apply_definitions(SCHEMA % ("tie_flow" if case.is_control else "tie_flow_history"))
    operator.execute_sql("INSERT INTO flow_limit VALUES (2, 3000)")
    operator.execute_sql("INSERT INTO breaker VALUES (0, false)")
    sampled_at = get_time()
    operator.publish_readings("tie_flow", [(0, 1, 4000.0, sampled_at)])

    def is_open() -> bool:
        return operator.execute_sql("SELECT is_open FROM breaker WHERE site = 0").rows[0][0]

    operator.call_procedure("check_flow", [sampled_at])
    if not is_open():
        raise PromiseBroken("check_flow() alone did not open the breaker")
    operator.execute_sql("UPDATE breaker SET is_open = false WHERE site = 0")
    time.sleep(0.3)
    cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    check = ThreadPoolExecutor().submit(operator.call_procedure, "check_flow", [sampled_at])
    time.sleep(0.2)
    assert engineer.execute_sql("CALL retire_sensor(NULL)").rows == [(True,)]
    time.sleep(0.2)
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    error = check.exception()
    if is_open():
        raise PromiseBroken("both committed: the trip saw the sensor, and its retirement saw the breaker closed")
    return f"check_flow() ended with: {error}"


run_case(check_serial_order)
