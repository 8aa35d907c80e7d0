"""A trip supersedes a less critical earlier firing of its sensor, also if that one's result is overdue.

Trigger: a minor rule, whose condition holds during the trip too, runs at site 2. Its child has a later deadline and
waits for a fresh voltage. Site 2 is cut off, the trip commits, and site 2 regains its link to site 1 first.
Expected: the breaker ends open.
Got: an overdue family with an open episode is not fenced, so its child commits after the trip.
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
BEGIN UPDATE breaker SET is_closed = false WHERE site = 1; END $$;
CREATE PROCEDURE check_load() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(close_breaker(), extension => '8s'); END $$;
CREATE RULE high_load AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 100
DO ALSO SELECT trigger_transaction(check_load(), site => 2, criticality => 3, deadline => '150ms', repeat => 'once');
CREATE RULE trip AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), site => 1, criticality => 15, deadline => '300ms', repeat => 'once');
"""

run_case(lambda case: check_order(case, schema=SCHEMA))
