"""docs/rules.md, Retries: an `unknown` key does not start again, but "a `failed` or `no_write` one does", and a failure
that is not retried is reported.

Trigger: a rule without a condition triggers one check for each of sites 1 and 2, at that site. At a normal load, site
2's datagrams to the other sites are lost, so its key becomes `unknown`. An overload starts, and site 1 sheds. The
links are repaired, and the overload lasts.
Expected: site 2 sheds too.
Got: it never does, and nothing is reported. The late result of its check, `no_write`, is for a sample from before the
overload, but satisfies the episode. No check at site 2 has seen an overloaded sample.
Control: the datagrams to site 2 are lost too, so that its old check fails instead of finding nothing to do.
"""

import time
from datetime import UTC, datetime

from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site integer, line integer, limit_mw float8, shed_count integer, PRIMARY KEY (site, line))
    WITH (site_column = site);
CREATE PROCEDURE check_site(p_line integer, p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE relief SET shed_count = shed_count + 1 WHERE site = current_site() AND line = p_line AND p_mw > limit_mw;
END $$;
CREATE PROCEDURE check_sites(p_line integer, p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(check_site(p_line, p_mw), site => 1, idempotency_key => '1');
    PERFORM trigger_transaction(check_site(p_line, p_mw), site => 2, idempotency_key => '2');
END $$;
CREATE RULE corridor AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_sites(NEW.line, NEW.mw), deadline => '300ms');
"""
ROUND_COUNT = 4


def check_retries(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    log = OutcomeLog(case, client, 0)
    unknown_count = 0
    for line in range(ROUND_COUNT):
        client.execute_sql("INSERT INTO relief VALUES (1, $1, 1000, 0), (2, $1, 1000, 0)", [line])
        cluster.cut_links([(2, 0)], [(0, 0), (1, 0)], is_one_way=not case.is_control)
        client.publish_readings("flow", [(0, line, 500.0, datetime.now(UTC))])
        feed = Feed(case, client, "flow", [(0, line, 500.0)])
        time.sleep(1)
        feed.rows = [(0, line, 1200.0)]
        time.sleep(1)
        states = query_rows(case, client, "SELECT state FROM firmdb_failed_actions WHERE site = 0")
        unknown_count += ("unknown",) in states
        cluster.repair_links()

        def get_counts(line: int = line) -> list[tuple[int, int]]:
            return query_rows(case, client, f"SELECT site, shed_count FROM relief WHERE line = {line}")

        if not wait_until(lambda: get_counts() == [(1, 1), (2, 1)], 5):
            reports = [outcome.message for outcome in log.outcomes if outcome.reason == "retry_abandoned"]
            raise PromiseBroken(f"line {line}: (site, shed count) is {get_counts()} after 5 s; reports: {reports}")
        feed.stop()
    assert unknown_count > 0, "no check was handed to the cut-off site"
    return f"both sites shed once in {ROUND_COUNT} rounds, {unknown_count} with an unknown key"


run_case(check_retries)
