"""Sites that are skipped at a commit are not reported by Python's Transaction, a gateway block or COPY.

Site 2 is cut from the other sites. A Python transaction disarms a rule, and nothing says that site 2 still has it
armed. A deferred check with is_reachable() omits site 2, and neither COMMIT nor COPY sends a warning.
Control: the same statements outside a block, and INSERT instead of COPY.
"""

import time
import warnings

import psycopg
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE closing (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE check_closings() LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT count(*) FROM closing WHERE is_reachable(site)) > 9 THEN RAISE EXCEPTION 'too many closings'; END IF;
END $$;
CREATE RULE interlock AS ON INSERT TO closing
DO ALSO SELECT trigger_transaction(check_closings(), coupling => 'deferred');
CREATE RULE reclose AS ON DELETE TO closing DO ALSO SELECT trigger_transaction(check_closings());
"""
DISARM_STATEMENT = "CALL disarm_rule('reclose')"


def check_reports(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    session = psycopg.connect(cluster.start_gateway(), autocommit=case.is_control)
    notices: list[str] = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(1.5)
    violations = []

    with warnings.catch_warnings(record=True) as caught_warnings:
        warnings.simplefilter("always")
        if case.is_control:
            results = [client.execute_sql(DISARM_STATEMENT)]
        else:
            with client.begin_transaction() as transaction:
                results = [transaction.execute_sql(DISARM_STATEMENT)]
            results += [transaction, client.get_outcome(transaction.transaction_id)]
    assert cluster.connect_client(2).execute_sql(
        "SELECT is_armed FROM firmdb_rules WHERE site = 2 AND name = 'reclose'"
    ).rows == [(True,)]
    if not caught_warnings and not any(2 in getattr(result, "skipped_sites", ()) for result in results):
        violations.append("Python reports no unconfirmed site for disarm_rule, although site 2 is armed")

    session.execute("INSERT INTO closing VALUES (0, 1)")
    session.commit()
    if not notices:
        violations.append("COMMIT reports no skipped site")
    notices.clear()
    session.autocommit = True
    if case.is_control:
        session.execute("INSERT INTO closing VALUES (0, 2)")
    else:
        with session.cursor().copy("COPY closing FROM STDIN") as copy:
            copy.write_row((0, 2))
    if not notices:
        violations.append("COPY reports no skipped site")
    if violations:
        raise PromiseBroken("; ".join(violations))


run_case(check_reports)
