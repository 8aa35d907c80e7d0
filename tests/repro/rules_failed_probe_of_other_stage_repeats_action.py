"""A short outage does not end the episode of a rule without a condition while its overload lasts.

Trigger: the check triggers stage 1 above 900 MW, or stage 2 instead above 1,500 MW. Stage 1 has written.
The load rises to 1,600 MW while stage 2's site pauses for 1.5 s, and falls back to 1,200 MW.
Expected: feeder (1, 1) is shed once.
Got: twice. The probe's only child fails and its procedure has not written, so the episode ends.
Control: site 2 does not pause.
"""

import signal
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE feeder (site integer, id integer, shed_count bigint NOT NULL, is_faulty boolean NOT NULL,
    PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer, p_id integer) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM 1 FROM feeder WHERE site = p_site AND id = p_id AND is_faulty;
    IF FOUND THEN RAISE EXCEPTION 'feeder is faulty'; END IF;
    UPDATE feeder SET shed_count = shed_count + 1 WHERE site = p_site AND id = p_id;
END $$;
CREATE PROCEDURE shed_stage_1() LANGUAGE plpgsql AS $$ BEGIN CALL shed_load(1, 1); END $$;
CREATE PROCEDURE shed_stage_2() LANGUAGE plpgsql AS $$ BEGIN CALL shed_load(2, 1); END $$;
CREATE PROCEDURE check_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw > 1500 THEN PERFORM trigger_transaction(shed_stage_2());
    ELSIF p_mw > 900 THEN PERFORM trigger_transaction(shed_stage_1());
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(check_line(NEW.mw), deadline => '300ms');
"""
SHED_FEEDERS = "SELECT site, id, shed_count FROM feeder WHERE shed_count > 0 ORDER BY site, id"


def check_episode(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for site in range(3):
        client.execute_sql(
            f"INSERT INTO feeder VALUES ({site}, 1, 0, false), ({site}, 2, 0, false), ({site}, 3, 0, false)"
        )

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.15)

    publish_samples(1200.0, 4)
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    publish_samples(1600.0, 10)
    publish_samples(1200.0, 4)
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    publish_samples(1200.0, 6)
    expect_equal("shed feeders", client.execute_sql(SHED_FEEDERS).rows, [(1, 1, 1)])


run_case(check_episode)
