"""docs/transactions.md, Speculative guards: "A branch that the rows do not select does not decide the result." If an
attempt meets a silent site, it reads the rows of its conditions and runs again.

Trigger: a trip opens a local breaker, and one of site 1 only if a local reserve is below 50 MW. It is 1,000 MW. The
link from site 0 to site 1 fails in that direction, and the trip is called at once with a timeout of 200 ms.
With the argument `quorum`, both followers of site 1 are paused instead. This is repeated for three feeders.
Expected: the trips commit, because they use only site 0.
Got: each misses its deadline. The predicted branch's read gets no answer, but the heartbeats of site 1 still arrive,
so home does not count that round as stalled.
Control: the reserve is compared as a float8 product, which is not predicted.
"""

import signal
import time

import support
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE reserve (site int, id int, mw int NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE breaker (site int, id int, is_open boolean NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip(feeder int) LANGUAGE plpgsql AS $$ DECLARE reserve_mw int; BEGIN
    SELECT mw INTO reserve_mw FROM reserve WHERE site = 0 AND id = feeder;
    IF %s < 50 THEN
        UPDATE breaker SET is_open = true WHERE site = 1 AND id = feeder AND NOT is_open;
    END IF;
    UPDATE breaker SET is_open = true WHERE site = 0 AND id = feeder;
END $$;
"""
FEEDER_COUNT = 3


def check_local_trips(case: Case) -> str:
    cluster = case.start_cluster(settings=support.LONG_TIMEOUTS)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA % ("reserve_mw * 1.0::float8" if case.is_control else "reserve_mw"))
    errors = []
    for feeder in range(FEEDER_COUNT):
        time.sleep(1.5)
        leader = cluster.find_leader(1)
        followers = [node for node in cluster.get_site_nodes(1) if node != leader]
        client.execute_sql("INSERT INTO reserve VALUES (0, $1, 1000)", [feeder])
        client.execute_sql("INSERT INTO breaker VALUES (0, $1, false), (1, $1, false)", [feeder])
        if "quorum" in case.arguments:
            cluster.signal_nodes(signal.SIGSTOP, *followers)
        else:
            cluster.cut_links(cluster.get_site_nodes(0), cluster.get_site_nodes(1), is_one_way=True)
        try:
            client.call_procedure("trip", [feeder], timeout=0.2, criticality=15)
        except case.firmdb.Error as error:
            errors.append(str(error))
        cluster.signal_nodes(signal.SIGCONT, *followers)
        cluster.repair_links()
    if len(errors) > 1:
        raise PromiseBroken(f"{len(errors)} of {FEEDER_COUNT} trips that use only site 0 failed: {errors[0]}")
    return f"{FEEDER_COUNT - len(errors)} of {FEEDER_COUNT} trips committed"


if __name__ == "__main__":
    run_case(check_local_trips)
