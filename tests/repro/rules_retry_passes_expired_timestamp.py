"""A retried child's sample time belongs to the sample that its other arguments are from.

Trigger: the action keeps the sample's time in a status row that no procedure reads, and passes it to its
child. The child issues a
command that is valid for 500 ms from that time, as an actuator needs. The child's site is cut off for one sample.
Expected: the retried child's command is valid when it commits.
Got: it has the present megawatts with the first sample's time, so the command has expired. It satisfies the episode.
Control: the status row has no time.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE line_status (site integer PRIMARY KEY, is_overloaded boolean, sampled_at timestamptz) WITH
(site_column = site);
CREATE TABLE command (site integer PRIMARY KEY, mw float8, valid_until timestamptz) WITH (site_column = site);
CREATE PROCEDURE send_command(p_mw float8, p_sampled_at timestamptz) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (2, p_mw, p_sampled_at + interval '500ms'); END $$;
CREATE PROCEDURE relieve_line(p_mw float8, p_sampled_at timestamptz) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE line_status SET is_overloaded = true, sampled_at = {stamp} WHERE site = 0;
    PERFORM trigger_transaction(send_command(p_mw, p_sampled_at));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw - 1000, NEW.sampled_at), deadline => '300ms');
"""


def check_retry(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(stamp="NULL" if case.is_control else "p_sampled_at"))
    client.execute_sql("INSERT INTO line_status VALUES (0, false, NULL)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    client.publish_readings("flow", [(0, 1050.0, datetime.now(UTC))])
    time.sleep(0.5)
    cluster.repair_links()
    time.sleep(1)
    assert client.execute_sql("SELECT is_overloaded FROM line_status").rows == [(True,)], (
        "the action should have committed"
    )
    assert client.execute_sql("SELECT mw FROM command").rows == [], "the child should have failed"
    retry_time = datetime.now(UTC)
    for _ in range(5):
        client.publish_readings("flow", [(0, 1300.0, datetime.now(UTC))])
        time.sleep(0.2)
    [(mw, valid_until)] = client.execute_sql("SELECT mw, valid_until FROM command").rows
    summary = (
        f"a command for {mw} MW is valid until {(valid_until - retry_time).total_seconds():+.1f} s after its sample"
    )
    if valid_until < retry_time:
        raise PromiseBroken(summary)
    return summary


run_case(check_retry)
