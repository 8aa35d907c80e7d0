"""One statement that looks up a reading by a very long key crashes the site's leaders in turn.

Trigger: a DO block that may write selects a missing reading whose text key has just under 3 MiB.
Expected: an error (stale_reading or limit_exceeded), and every node stays up.
Got: the error quotes the whole key, and the abort's log record fails the assertion on an entry's size. The client
resends the request to the next leader, which aborts too, so the site loses its majority.
Control: a key of 1,000 bytes.
"""

from harness import PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer, name text, mw double precision, sampled_at timestamptz, PRIMARY KEY (site, name))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE total (site integer PRIMARY KEY, mw double precision) WITH (site_column = site);
"""
STATEMENT = """DO $$ DECLARE flow_mw double precision; BEGIN
    SELECT mw INTO flow_mw FROM flow WHERE site = 0 AND name = repeat('x', {});
    UPDATE total SET mw = flow_mw WHERE site = 0;
END $$"""


def check_promise(case):
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    try:
        client.execute_sql(STATEMENT.format(1000 if case.is_control else 3_145_690))
        raise PromiseBroken("a transaction committed without its reading")
    except case.firmdb.Error as error:
        answer = type(error).__name__
    wait_until(cluster.get_exited_nodes, 1)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(
            f"{answer}; nodes exited: {exited}: {cluster.read_log(next(iter(exited))).splitlines()[-1][:300]}"
        )
    return answer


run_case(check_promise)
