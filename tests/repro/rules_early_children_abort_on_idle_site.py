"""On an idle site, the children of a durable table's rule commit, however often they have to restart.

Trigger: no fault and one client, with one call at a time. An UPDATE changes 8 remote breakers.
Its rule fires a default (parallel) child for each, which reads that breaker and writes its own row.
An occasional `SELECT 1` at criticality 15 keeps them out of the top class.
Expected: every child commits, because no other transaction touches its rows.
Got: each child restarts once, because its snapshot precedes its parent. After some hundred calls, children abort.
Control: `coupling => 'sequential'`.
"""

from collections import Counter

from harness import Case, PromiseBroken, run_case

BREAKER_COUNT, CALL_COUNT = 8, 2500
DEFINITIONS = """
CREATE TABLE breaker (site integer, id integer, position integer, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE mirror (site integer, id integer, position integer, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE copy_position(breaker_id integer) LANGUAGE plpgsql AS $$
DECLARE new_position integer;
BEGIN
    SELECT position INTO new_position FROM breaker WHERE site = 2 AND id = breaker_id;
    UPDATE mirror SET position = new_position WHERE site = 1 AND id = breaker_id;
END $$;
CREATE RULE copy_breaker AS ON UPDATE TO breaker
DO ALSO SELECT trigger_transaction(copy_position(NEW.id) %s);
"""


def count_outcomes(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS % (", coupling => 'sequential'" * case.is_control))
    for breaker_id in range(BREAKER_COUNT):
        client.execute_sql("INSERT INTO breaker VALUES (2, $1, 0)", [breaker_id])
        client.execute_sql("INSERT INTO mirror VALUES (1, $1, 0)", [breaker_id])
    counts: Counter[str] = Counter()
    first_failed_call = None
    with client.follow_outcomes(raise_on_silence=False) as stream:
        for call_index in range(CALL_COUNT):
            if call_index % 20 == 0:
                client.execute_sql("SELECT 1", criticality=15)
            client.execute_sql("UPDATE breaker SET position = $1 WHERE site = 2", [call_index], criticality=8)
            # The next call starts only after all children have outcomes.
            for _ in range(BREAKER_COUNT + 1):
                outcome = stream.read_record(10)
                if outcome.parent_id:
                    counts[f"{outcome.status}/{outcome.reason}"] += 1
                if outcome.reason == "conflict" and first_failed_call is None:
                    first_failed_call = call_index
            if counts["aborted/conflict"] >= 100:
                break
    if first_failed_call is not None:
        raise PromiseBroken(f"children abort from call {first_failed_call} on: {dict(counts)}")
    return str(dict(counts))


run_case(count_outcomes)
