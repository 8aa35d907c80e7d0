"""A loop that takes the head of a small remote queue needs two round trips for each iteration, instead of one.

Trigger: a procedure runs `SELECT ... ORDER BY id LIMIT 1` and `DELETE` 20 times, on 30 rows at a site 20 ms away,
with a timeout of 750 ms.
Expected: it commits, as in release 825fe29.
Got: `deadline_missed`, because each delete changes the row limit of the next read request.
Control: the same loop with `SELECT min(id)`.
"""

import time

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE queue (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE take_rows(row_count int) LANGUAGE plpgsql AS $$ DECLARE head int; BEGIN
  FOR step IN 1..row_count LOOP
    {query};
    DELETE FROM queue WHERE site = 1 AND id = head;
  END LOOP;
END $$;
"""
QUERY = "SELECT id INTO head FROM queue WHERE site = 1 ORDER BY id LIMIT 1"
CONTROL_QUERY = "SELECT min(id) INTO head FROM queue WHERE site = 1"
CALL_COUNT = 5


def check_queue_loop(case: Case) -> str:
    cluster = case.create_cluster(site_count=2, replica_count=1, settings="[network]\nrtt_ms = [[0, 20], [20, 0]]\n")
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(query=CONTROL_QUERY if case.is_control else QUERY))
    results = []
    for timeout in [5] + [0.75] * CALL_COUNT:
        client.execute_sql("DELETE FROM queue WHERE site = 1")
        client.execute_sql("INSERT INTO queue VALUES " + ", ".join(f"(1, {index})" for index in range(30)))
        time.sleep(0.3)
        start_time = time.monotonic()
        try:
            client.call_procedure("take_rows", [20], timeout=timeout)
            results.append(f"{(time.monotonic() - start_time) * 1000:.0f} ms")
        except case.firmdb.Error as error:
            results.append(error.reason)
    summary = f"with a timeout of 5 s: {results[0]}; of 750 ms: {results[1:]}"
    if not any(result.endswith(" ms") for result in results[1:]):
        raise PromiseBroken(summary)
    return summary


run_case(check_queue_loop)
