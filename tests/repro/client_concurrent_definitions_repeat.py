"""docs/lost-sites.md: a script that gets an error "is not applied, and never will be".

Trigger: no fault. One client creates 8,000 rules, one in each apply_definitions call, with 4,000 calls outstanding.
Expected: each call succeeds, or its rule does not exist.
Got: some calls raise InvalidRequestError, 'rule "r1234" already exists', for the rule that they created: the site
runs a retransmission again once 256 other scripts have followed it. client_definitions_applied_twice.py has the
same cause.
Control: 100 calls outstanding.
"""

import threading
import warnings
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, run_case


def check_answers(case):
    client = case.start_cluster(site_count=1, replica_count=3).connect_client(request_timeout=50)
    client.apply_definitions("""
        CREATE TABLE flow (site int, id int, mw float8, at timestamptz, PRIMARY KEY (site, id))
            WITH (site_column = site, time_column = at, valid_for = '1 s');
        CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN PERFORM 1; END $$;""")
    has_started, errors = threading.Event(), {}

    def create_rule(index):
        has_started.wait()
        try:
            client.apply_definitions(
                f"CREATE RULE r{index} AS ON UPDATE TO flow WHERE NEW.id = {index} AND NEW.mw > 900 "
                "DO ALSO SELECT trigger_transaction(trip())"
            )
        except (case.firmdb.AbortedError, case.firmdb.RefusedError) as error:
            errors[f"r{index}"] = str(error)

    warnings.simplefilter("ignore")
    threading.stack_size(256 << 10)
    with ThreadPoolExecutor(100 if case.is_control else 4000) as pool:
        for index in range(8000):
            pool.submit(create_rule, index)
        has_started.set()
    wrong_errors = [
        errors[name] for (name,) in client.execute_sql("SELECT name FROM firmdb_rules").rows if name in errors
    ]
    expect_equal(f"errors for scripts that were applied, such as {wrong_errors[:1]}", len(wrong_errors), 0)


run_case(check_answers)
