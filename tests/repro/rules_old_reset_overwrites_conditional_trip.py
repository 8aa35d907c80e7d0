"""A sensor's firings take effect in the order of its samples, also if the later one has nothing to change.

Trigger: the breaker is open, and a reclosure at site 2 waits for a fresh voltage. Site 2 is cut off, and the next
sample fires a trip whose UPDATE has the condition is_closed. Site 2 regains its link to site 1 before site 0 does.
Expected: the breaker ends open.
Got: the trip writes no row and raises no fence, so the older reclosure commits after it.
Control: no link is cut.
"""

from checkers.old_reset import check_order
from harness import run_case

SCHEMA = """
CREATE TABLE sensor (site integer PRIMARY KEY, value float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT value FROM sensor WHERE site = 2) > 0 THEN UPDATE breaker SET is_closed = true WHERE site = 1; END IF;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 1 AND is_closed; END $$;
CREATE RULE reset AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value < 900
DO ALSO SELECT trigger_transaction(close_breaker(), site => 2);
CREATE RULE trip AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), site => 1, criticality => 15, deadline => '300ms', repeat => 'once');
"""

run_case(lambda case: check_order(case, schema=SCHEMA, is_closed=False))
