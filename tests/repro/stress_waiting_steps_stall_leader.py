"""Waiting delayed steps, within their documented limit, do not prolong a failover or stall a leader.

Promise:  P2, and docs/replication.md: a failover takes about 15 ms, which is what deadlines reserve.
Trigger:  50,000 steps wait for an hour. The leader is killed, three times.
          `disarm`: no fault. Their rule is disarmed instead.
Expected: a call of criticality 15 that starts then commits within 35 ms: the reserve, plus the 20 ms of P2.
Got:      it takes about 50 ms. A new leader decodes and indexes every step before it serves, and a disarming moves all
of           them in one poll, which also causes an election.
Control:  500 steps wait.
"""

import statistics
import threading
import time

import support
from harness import Case, PromiseBroken, run_case

ROUND_COUNT = 3
MAX_LATENCY_MS = 35
SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE breaker (site integer, id integer, trip_count bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0 AND id = p_id;
END $$;
CREATE RULE restore_load AS ON UPDATE TO flow WHERE NEW.mw > 0 DO ALSO SELECT
    trigger_transaction(trip(NEW.id), delay => '1h');
"""


def measure_max_latency(client, action) -> int:
    latencies, thread = [], threading.Thread(target=action)
    thread.start()
    end_time = time.monotonic() + 1
    while (start_time := time.monotonic()) < end_time:
        client.call_procedure("trip", [0], criticality=15)
        latencies.append(round((time.monotonic() - start_time) * 1000))
        time.sleep(0.001)
    thread.join()
    return max(latencies)


def check_latency(case: Case) -> str:
    is_disarmed, step_count = "disarm" in case.arguments, 500 if case.is_control else 50_000
    cluster = case.start_cluster(site_count=1, replica_count=3)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0, 0)")
    latencies, election_counts = [], []
    for round_index in range(ROUND_COUNT):
        if is_disarmed or round_index == 0:
            for first_id in range(round_index * step_count, (round_index + 1) * step_count, 500):
                now = support.get_time()
                client.publish_readings("flow", [(0, first_id + index, 1.0, now) for index in range(500)])
                time.sleep(0.01)
        time.sleep(3)
        leader, term = cluster.find_leader(0), support.get_term(cluster)
        assert support.get_metrics(cluster, leader)["firmdb_pending_firings"] >= 0.9 * step_count
        if is_disarmed:
            latencies.append(
                measure_max_latency(client, lambda: client.execute_sql("CALL disarm_rule('restore_load')"))
            )
            client.execute_sql("CALL arm_rule('restore_load')")
        else:
            latencies.append(measure_max_latency(client, lambda leader=leader: cluster.kill_nodes(leader)))
            cluster.start_nodes(leader)
            assert cluster.wait_until_healthy()
        election_counts.append(support.get_term(cluster) - term)
    summary = f"with {step_count} steps, the slowest calls took {latencies} ms, with {election_counts} elections"
    if statistics.median(latencies) > MAX_LATENCY_MS:
        raise PromiseBroken(summary)
    return summary


run_case(check_latency)
