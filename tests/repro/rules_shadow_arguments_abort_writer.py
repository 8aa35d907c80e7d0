"""A shadow rule on a durable table does not abort the writer.

Trigger: an UPDATE changes 250 rows, each with a note of 2,500 bytes that a shadow rule passes to its procedure.
Expected: the UPDATE commits, as it does without the rule.
Got: `limit_exceeded`, because the shadow children's arguments count against the writer's 512 KiB.
Control: there is no rule.
"""

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE feeder (site integer, id integer, is_closed boolean, note text, PRIMARY KEY (site, id)) WITH
(site_column = site);
CREATE PROCEDURE send_notice(p_note text) LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
"""
RULE = """CREATE RULE trial AS ON UPDATE TO feeder
DO ALSO SELECT trigger_transaction(send_notice(NEW.note), shadow => true);"""


def check_writer(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA + ("" if case.is_control else RULE))
    client.execute_sql(
        "INSERT INTO feeder VALUES " + ", ".join(f"(0, {n}, true, repeat('x', 2500))" for n in range(250))
    )
    try:
        client.execute_sql("UPDATE feeder SET is_closed = false WHERE site = 0")
    except case.firmdb.AbortedError as error:
        raise PromiseBroken(f"the writer has aborted: {error}") from None


run_case(check_writer)
