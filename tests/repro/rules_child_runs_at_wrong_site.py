"""A child with `site => n` runs at the parent's home only if it finds that site unreachable.

Trigger: 18 healthy sites. A rule at site 1 hands its action, with an 80 ms deadline, to sites 15, 16 and 17.
The action opens the breaker of `current_site()`.
Expected: the breakers of those sites open, and each outcome is in that site's stream.
Got: a site that is no neighbor and no recent contact counts as not ready. Its action opens the breaker of site 1.
Control: the deadline is 300 ms.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, far_site integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, far_site))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE trip (site integer, id text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN INSERT INTO trip VALUES (current_site(), transaction_id()); END $$;
CREATE RULE transfer_trip AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO
SELECT trigger_transaction(open_breaker(), site => NEW.far_site, criticality => 15, deadline => '{deadline}');
"""
FAR_SITES = [15, 16, 17]
SETTINGS = "prefault_heap_bytes = 4194304\npreallocated_log_bytes = 4194304\n"


def check_homes(case: Case) -> None:
    client = case.start_cluster(site_count=18, replica_count=1, settings=SETTINGS).connect_client()
    client.apply_definitions(SCHEMA.format(deadline="300ms" if case.is_control else "80ms"))
    time.sleep(3)
    client.publish_readings("flow", [(1, site, 1200.0, datetime.now(UTC)) for site in FAR_SITES])
    time.sleep(1)
    tripped = [site for (site,) in client.execute_sql("SELECT site FROM trip").rows]
    homes = client.execute_sql("SELECT site FROM firmdb_transactions WHERE rule_name = 'transfer_trip'").rows
    expect_equal(f"homes of the actions, which tripped sites {tripped}", [site for (site,) in homes], FAR_SITES)


run_case(check_homes)
