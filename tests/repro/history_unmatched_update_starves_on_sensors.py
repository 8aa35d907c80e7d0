"""docs/transactions.md, Fast sensors: a writer whose sensors would report before its validation runs once more under
timestamp locks, and commits. docs/rules.md: a contingency is for a primary action that cannot commit.

Trigger: no fault and no contention. Four sensors report at 60 Hz, and the sites are 30 ms apart. A trip sums the
sensors and runs `UPDATE breaker SET is_open = true WHERE ... AND NOT is_open` at another site. An overload fires it at
criticality 15, with a contingency that opens the whole substation. That breaker is open already.
Expected: the trip commits without a write, and the contingency is not needed.
Got: the UPDATE's locking read has a later timestamp than the samples, so they are validated. A run without writes never
takes timestamp locks, so all 32 attempts fail with `conflict`, and the contingency opens the substation.
Control: the breaker is closed before each overload, so the same trip writes.
"""

import threading
import time

import support
from checkers.history_support import start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, name text, is_open boolean NOT NULL, PRIMARY KEY (site, name))
    WITH (site_column = site);
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE alarm (site int, id int, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE PROCEDURE open_feeder() LANGUAGE plpgsql AS $$ DECLARE total_mw float8; BEGIN
    SELECT sum(mw) INTO total_mw FROM flow WHERE site = 0;
    IF total_mw > 900 THEN
        UPDATE breaker SET is_open = true WHERE site = 1 AND name = 'feeder' AND NOT is_open;
    END IF;
END $$;
CREATE PROCEDURE open_substation() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = 0 AND name = 'substation';
END $$;
CREATE RULE overload AS ON INSERT TO alarm DO ALSO SELECT trigger_transaction(open_feeder(), criticality => 15,
    deadline => interval '8s', repeat => 'once', contingency => open_substation());
"""
SENSOR_COUNT = 4
SAMPLE_RATE_HZ = 60
FIRING_COUNT = 5


def check_trips(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 30, 30], [30, 0, 30], [30, 30, 0]])
    client, feed = cluster.connect_client(0), cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, 'feeder', true), (0, 'substation', false)")

    def publish_samples() -> None:
        while True:
            for line in range(SENSOR_COUNT):
                feed.queue_readings("flow", [(0, line, 500.0, support.get_time())])
                time.sleep(1 / (SENSOR_COUNT * SAMPLE_RATE_HZ))

    threading.Thread(target=publish_samples, daemon=True).start()
    time.sleep(1)
    failures = []
    with client.follow_outcomes(raise_on_silence=False) as outcomes:
        for alarm_id in range(FIRING_COUNT):
            if case.is_control:
                client.execute_sql("UPDATE breaker SET is_open = false WHERE site = 1")
            client.publish_readings("alarm", [(0, alarm_id, support.get_time())])
            while (outcome := outcomes.read_record(15)) and outcome.procedure != "open_feeder":
                pass
            assert outcome, f"alarm {alarm_id} has no outcome"
            if outcome.status != "committed":
                assert "has changed" in outcome.message, outcome
                failures.append(f"{outcome.reason}: {outcome.message}")
            time.sleep(0.3)
    breakers = dict(client.execute_sql("SELECT name, is_open FROM breaker").rows)
    if failures or breakers != {"feeder": True, "substation": False}:
        raise PromiseBroken(
            f"{len(failures)} of {FIRING_COUNT} uncontended trips aborted, and is_open is {breakers}: {failures[:1]}"
        )
    return f"all {FIRING_COUNT} trips committed, and the substation is closed"


if __name__ == "__main__":
    run_case(check_trips)
