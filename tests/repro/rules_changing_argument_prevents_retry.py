"""docs/rules.md, Retries: a `failed` key starts again, and "with `until_committed`, DDL rejects what could not be
retried". The manual advises keys for changing arguments, but DDL checks only `float8` parameters.

Trigger: a check triggers open_breaker(site, sampled_at) for sites 0 and 1, without keys. Site 1 is paused for 1 s as an
overload starts, and the overload lasts. With the argument `integer`, the changing argument is the flow in kW.
Expected: DDL rejects the rule, or site 1's breaker opens after the pause.
Got: DDL accepts it without a warning, and the breaker never opens. Every sample runs the check again, whose calls have
new default keys and do not start. No `retry_abandoned` is reported while the overload lasts.
Control: the calls have keys.
"""

import signal
import time

from checkers.leads_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, kw integer, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, open_count integer, cause {type}) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_site integer, p_cause {type}) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET open_count = open_count + 1, cause = p_cause WHERE site = p_site; END $$;
CREATE PROCEDURE open_line(p_cause {type}) LANGUAGE plpgsql AS $$
BEGIN
    FOR breaker_site IN 0..1 LOOP
        PERFORM trigger_transaction(open_breaker(breaker_site, p_cause){key});
    END LOOP;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.kw > 1000
DO ALSO SELECT trigger_transaction(open_line(NEW.{column}), criticality => 15, deadline => '300ms');
"""


def check_retry(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    column, column_type = ("kw", "integer") if "integer" in case.arguments else ("sampled_at", "timestamptz")
    key = ", idempotency_key => breaker_site::text" if case.is_control else ""
    try:
        client.apply_definitions(SCHEMA.format(type=column_type, column=column, key=key))
    except case.firmdb.Error as error:
        assert "idempotency_key" in str(error) and not case.is_control, error
        return f"DDL rejected the rule: {error}"
    client.execute_sql("INSERT INTO breaker VALUES (0, 0, NULL), (1, 0, NULL)")
    log = OutcomeLog(case, client, 0)

    def get_open_counts() -> list[tuple[int, int]]:
        return query_rows(case, client, "SELECT site, open_count FROM breaker")

    def publish_rising_flow(duration_seconds: float) -> None:
        for _ in range(int(duration_seconds / 0.02)):
            feed.rows = [(0, feed.rows[0][1] + 1)]
            time.sleep(0.02)

    cluster.signal_nodes(signal.SIGSTOP, (1, 0))
    time.sleep(0.5)
    feed = Feed(case, client, "flow", [(0, 1200)])
    publish_rising_flow(0.5)
    cluster.signal_nodes(signal.SIGCONT, (1, 0))
    publish_rising_flow(5)
    if not wait_until(lambda: (1, 0) not in get_open_counts(), 1):
        warnings = query_rows(case, client, "SELECT * FROM firmdb_rule_warnings")
        raise PromiseBroken(
            f"(site, open count) is {get_open_counts()} after 6 s; {log.count_results()}; warnings: {warnings}"
        )
    expect_equal("(site, open count)", get_open_counts(), [(0, 1), (1, 1)])
    return "both breakers opened once"


run_case(check_retry)
