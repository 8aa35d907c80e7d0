"""Large outcomes take the outcome store to 16 times outcome_retention_bytes, on every replica and in checkpoints.

Promised: outcome_retention_bytes, 24 MiB by default, is the memory for a site's recent outcomes.
Trigger: no fault. The store is full of small outcomes, and then 200 writes have a 1 MB argument each.
Expected: about 24 of those are retained, as in the control, which has no small outcomes first.
Got: all 200, because an append evicts at most one 60 KiB block. The bound is 400 outcomes of up to 2 MiB.
"""

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE counter (site integer PRIMARY KEY, total bigint) WITH (site_column = site);
CREATE PROCEDURE add_one(padding text) LANGUAGE plpgsql AS $$
BEGIN UPDATE counter SET total = total + 1 WHERE site = 0; END $$;
"""


def count_retained_outcomes(case):
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(DEFINITIONS)
    client.execute_sql("INSERT INTO counter VALUES (0, 0)")
    for _ in range(0 if case.is_control else 1400):
        client.call_procedure("add_one", ["x" * 20_000])
    ids = [client.call_procedure("add_one", ["x" * 1_000_000]).transaction_id for _ in range(200)]
    # An evicted outcome keeps its status, but not its arguments.
    retained_megabytes = sum(bool(client.get_outcome(identifier).arguments) for identifier in ids)
    if retained_megabytes < 20:
        raise PromiseBroken(f"the site retains only {retained_megabytes} MB of outcomes; the limit is 24 MiB")
    if retained_megabytes > 48:
        raise PromiseBroken(f"the site retains {retained_megabytes} MB of outcomes; the limit is 24 MiB")
    return f"{retained_megabytes} MB retained"


run_case(count_retained_outcomes)
