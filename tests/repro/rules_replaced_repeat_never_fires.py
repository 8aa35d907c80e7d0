"""Under `until_committed`, a rule fires at each sample until a firing has committed a write.

Trigger: a rule with `repeat => '100ms'` (or 'once') fires and aborts. During that overload, CREATE OR REPLACE RULE
corrects its argument and leaves `repeat` at the default.
Expected: the next sample fires the rule, and it sheds.
Got: the rule never fires again while the overload lasts, although nothing has been written.
Control: the first rule has the default `repeat` too.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint NOT NULL CHECK (load_kw >= 0)) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_kw bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET load_kw = load_kw - p_kw WHERE site = 0; END $$;
"""
RULE = """CREATE OR REPLACE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction({});"""


def check_replacement(case: Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1000)")
    for arguments in ("shed_load(5000)" + ("" if case.is_control else ", repeat => '100ms'"), "shed_load(500)"):
        client.apply_definitions(RULE.format(arguments))
        for _ in range(6):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.25)
    expect_equal("load_kw", client.execute_sql("SELECT load_kw FROM feeder").rows, [(500,)])


run_case(check_replacement)
