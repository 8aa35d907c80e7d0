"""A firing whose hold-off group is NULL aborts, and nothing runs.

Trigger: a rule has `site => 1` and `hold_off_group => NEW.corridor`. One sample at site 0 has a NULL corridor.
Expected: one aborted outcome, no write, every node runs.
Got: site 0 records the firing as aborted, site 1 commits the same id, and site 0's leader dies of SIGSEGV.
A second such sample kills the next leader, so the site loses its majority.
Control: the rule has no `site`.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, corridor text, sampled_at timestamptz,
    PRIMARY KEY (site, line)) WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 1; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(shed_load(),
    hold_off => '500ms', hold_off_group => NEW.corridor, hold_off_site => 1 {site_option});
"""


def check_null_group(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client(site=1)
    client.apply_definitions(SCHEMA.format(site_option="" if case.is_control else ", site => 1"))
    client.execute_sql("INSERT INTO relief VALUES (1, 0)")
    for line in (1, 2):
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("flow", [(0, line, 1200.0, None, datetime.now(UTC))])
        time.sleep(2)
    [(shed_count,)] = client.execute_sql("SELECT shed_count FROM relief WHERE site = 1").rows
    if shed_count or cluster.get_exited_nodes():
        raise PromiseBroken(f"{shed_count} aborted firings wrote; exited nodes: {cluster.get_exited_nodes()}")


run_case(check_null_group)
