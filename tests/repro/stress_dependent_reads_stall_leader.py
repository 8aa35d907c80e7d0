"""A long criticality-0 program with dependent reads runs on the leader's thread.

Trigger: a procedure computes for tens of milliseconds, and then follows a chain of 200 rows. There is no fault.
Expected: the leader's thread does little of that work, so it delays no other criticality.
Got: after four rounds of reads, the leader's thread runs the whole program in one step.
The measure is CPU time, so other load on the machine does not count: the share of the leader's thread in the node's.
Control: the chain has one row.
"""

from pathlib import Path

from harness import PromiseBroken, run_case

CHAIN_LENGTH = 200
CALL_COUNT = 20
SCHEMA = """
CREATE TABLE chain (site int, id int, next_id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE result (site int PRIMARY KEY, id int) WITH (site_column = site);
CREATE PROCEDURE follow_chain(first_id int) LANGUAGE plpgsql AS $$
DECLARE total bigint := 0; ratio numeric := 0; current_id int := first_id; following_id int;
BEGIN
    FOR step IN 1..30000 LOOP total := total + step; END LOOP;
    FOR step IN 1..50000 LOOP ratio := ratio + step::numeric / 7 / 11; END LOOP;
    FOR step IN 1..1000 LOOP
        SELECT next_id INTO following_id FROM chain WHERE site = 0 AND id = current_id;
        EXIT WHEN NOT FOUND;
        current_id := following_id;
    END LOOP;
    UPDATE result SET id = current_id WHERE site = 0;
END $$"""


def check_leader_time(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO result VALUES (0, -1)")
    client.execute_sql("INSERT INTO chain VALUES " + ", ".join(f"(0, {n}, {n + 1})" for n in range(CHAIN_LENGTH)))
    (process,) = cluster.processes.values()

    def read_cpu_seconds():
        times = {
            int(task.name): int((task / "schedstat").read_text().split()[0]) / 1e9
            for task in Path(f"/proc/{process.pid}/task").iterdir()
        }
        return times[process.pid], sum(times.values())

    before = read_cpu_seconds()
    for _ in range(CALL_COUNT):
        client.call_procedure("follow_chain", [CHAIN_LENGTH if case.is_control else 0], timeout=10, criticality=0)
    leader_seconds, total_seconds = (end - start for start, end in zip(before, read_cpu_seconds(), strict=True))
    if (last_id := client.execute_sql("SELECT id FROM result").rows[0][0]) != CHAIN_LENGTH:
        raise PromiseBroken(f"the chain ended at row {last_id}")
    summary = (
        f"{leader_seconds * 1000 / CALL_COUNT:.1f} of {total_seconds * 1000 / CALL_COUNT:.1f} CPU ms for each call"
    )
    if leader_seconds > total_seconds * 0.13:
        raise PromiseBroken(summary)
    return summary


run_case(check_leader_time)
