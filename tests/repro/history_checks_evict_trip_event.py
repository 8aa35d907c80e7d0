"""Checks that find nothing do not evict a committed trip from the event log, and `firmdb explain` finds it there.

Trigger:  a trip commits at criticality 14. Then 2,000 healthy checks at criticality 15 overfill the event log and the
          outcome stream.
Expected: the trip is in firmdb_events, and `firmdb explain` shows it.
Got:      it was evicted. With the argument `explain`, the log is large enough, and `firmdb explain` had no record.
Control:  no checks.
"""

import time

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO breaker VALUES (0, true); END $$;
CREATE PROCEDURE check_lines() LANGUAGE plpgsql AS $$ BEGIN PERFORM count(*) FROM breaker; END $$;
"""
CHECKS = """DO $$ BEGIN FOR i IN 1..50 LOOP
    PERFORM trigger_transaction(check_lines(), criticality => 15, deadline => '2s'); END LOOP; END $$"""


def check_event_log(case: Case) -> None:
    log_bytes = 64_000_000 if "explain" in case.arguments else 100_000
    settings = f"event_log_criticality = 12\nevent_retention_bytes = {log_bytes}\noutcome_retention_bytes = 100000\n"
    cluster = case.start_cluster(site_count=1, replica_count=3, settings="[engine]\n" + settings)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("SELECT trigger_transaction(trip(), criticality => 14, deadline => '2s')", timeout=5)
    time.sleep(1)
    query = "SELECT id, status FROM firmdb_events WHERE procedure_name = 'trip'"
    [(trip_id, status)] = client.execute_sql(query, timeout=5).rows
    assert status == "committed"
    for _ in range(0 if case.is_control else 40):
        client.execute_sql(CHECKS, timeout=5)
        time.sleep(0.02)
    cluster.kill_nodes(cluster.find_leader(0))
    time.sleep(1)
    expect_equal("the trip's event", client.execute_sql(query, timeout=5).rows, [(trip_id, "committed")])
    explanation = cluster.run_command("explain", trip_id).stdout
    expect_equal(f"the trip is in {explanation!r}", "trip()" in explanation, True)


run_case(check_event_log)
