"""The child of a block that was open during CREATE RULE bypasses the new rule.

The block updates `request` 1 s after the DDL, and that fires a sequential child which closes a breaker.
The new interlock on `breaker` does not run, and a new trip rule does not fire.
With the argument `parallel`, the child is parallel. Control: the block starts after the DDL.
"""

import time
import warnings

import psycopg
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, is_closed boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE request (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE permit (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE reject_closing() LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'the bay is earthed'; END $$;
CREATE PROCEDURE send_trip(breaker_id int) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (0, breaker_id); END $$;
CREATE PROCEDURE close_breaker(breaker_id int) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = true WHERE site = 0 AND id = breaker_id; END $$;
CREATE RULE serve_request AS ON INSERT TO request
DO ALSO SELECT trigger_transaction(close_breaker(NEW.id), coupling => '{}');
"""
RULE = "CREATE RULE r{0} AS ON UPDATE TO breaker WHERE NEW.id = {0} DO ALSO SELECT trigger_transaction({1})"


def check_rules(case: Case) -> None:
    warnings.simplefilter("error")
    cluster = case.start_cluster(site_count=2, replica_count=1)
    client = cluster.connect_client()
    coupling = "parallel" if "parallel" in case.arguments else "sequential"
    client.apply_definitions(SCHEMA.format(coupling) + RULE.format(3, "send_trip(NEW.id)"))
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, false), (0, 2, false), (0, 3, false)")
    connection = psycopg.connect(cluster.start_gateway())

    def request_closing(breaker_id: int, definition: str) -> bool:
        """Returns whether the breaker is closed afterwards."""
        if not case.is_control:
            connection.execute("SELECT 1")
        client.apply_definitions(definition)
        client.execute_sql("INSERT INTO permit VALUES (0, $1)", [breaker_id])
        time.sleep(1)
        try:
            assert connection.execute("SELECT 1 FROM permit WHERE site = 0 AND id = %s", [breaker_id]).fetchall()
            connection.execute("INSERT INTO request VALUES (0, %s)", [breaker_id])
            connection.commit()
        except psycopg.Error:
            connection.rollback()
        time.sleep(1)
        return bool(client.execute_sql("SELECT 1 FROM breaker WHERE id = $1 AND is_closed", [breaker_id]).rows)

    def has_command(breaker_id: int) -> bool:
        return bool(client.execute_sql("SELECT 1 FROM command WHERE site = 0 AND id = $1", [breaker_id]).rows)

    violations = []
    if request_closing(1, RULE.format(1, "reject_closing(), coupling => 'immediate'")):
        violations.append("a child fired 1 s after CREATE RULE bypassed the interlock")
    if request_closing(2, RULE.format(2, "send_trip(NEW.id)")) and not has_command(2):
        violations.append("a child fired 1 s after CREATE RULE fired no trip")
    if request_closing(3, "DROP RULE r3 ON breaker") and has_command(3):
        violations.append("a child fired 1 s after DROP RULE fired its trip")
    if violations:
        raise PromiseBroken("; ".join(violations))


run_case(check_rules)
