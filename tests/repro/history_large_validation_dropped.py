"""A transaction whose remote read keys exceed 4 MiB cannot commit, and gets a false conflict or a missed deadline.

Promised: a transaction may read 32 MiB; more gives limit_exceeded.
Trigger: no fault and no other client. A block looks up 48,000 keys of 100 bytes at another site, and then writes.
Expected: it commits, as in the control with 20,000 keys, or fails with limit_exceeded.
Got: `conflict` or `deadline_missed`. Its one Validate message exceeds the message limit, and is dropped silently.
"""

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE asset (site integer, name text, PRIMARY KEY (site, name)) WITH (site_column = site);
CREATE PROCEDURE look_up_batch(batch integer) LANGUAGE plpgsql AS $$
BEGIN
    FOR number IN 1..4000 LOOP
        PERFORM name FROM asset WHERE site = 1 AND name = repeat('x', 100) || (batch * 4000 + number)::text;
    END LOOP;
END $$;
"""


def commit_after_lookups(case):
    client = case.start_cluster(site_count=2, replica_count=1).connect_client()
    client.apply_definitions(DEFINITIONS)
    try:
        with client.begin_transaction(timeout=10) as transaction:
            for batch in range(5 if case.is_control else 12):
                transaction.execute_sql("CALL look_up_batch($1)", [batch])
            transaction.execute_sql("INSERT INTO asset VALUES (0, 'new')")
    except case.firmdb.Error as error:
        if error.reason != "limit_exceeded":
            raise PromiseBroken(f"{error.reason}: {error}") from None


run_case(commit_after_lookups)
