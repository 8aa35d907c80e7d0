"""A statement that uses too many readings gets outcome_unknown from a healthy, idle cluster.

Trigger: an UPDATE sums 54,000 readings with 60-byte names, well over the 3 MiB limit of the readings used.
Expected: limit_exceeded, at once.
Got: the abort's answer lists all of those readings and exceeds the largest message, so the node drops it. The
client waits for its whole timeout and reports outcome_unknown. A plain SELECT gets deadline_missed.
Control: 36,000 readings, which also exceed the limit.
"""

import time
from datetime import UTC, datetime

from harness import PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer, name text, mw double precision, sampled_at timestamptz, PRIMARY KEY (site, name))
    WITH (site_column = site, time_column = sampled_at, valid_for = '60s');
CREATE TABLE total (site integer PRIMARY KEY, mw double precision) WITH (site_column = site);
"""


def check_promise(case):
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO total VALUES (0, 0)")
    for site in range(2 if case.is_control else 3):
        now = datetime.now(UTC)
        client.publish_readings("flow", [(site, f"{index:060}", 1.0, now) for index in range(18_000)])
    reasons, answers = set(), []
    for statement in ("UPDATE total SET mw = (SELECT sum(mw) FROM flow) WHERE site = 0", "SELECT sum(mw) FROM flow"):
        start_time = time.monotonic()
        try:
            client.execute_sql(statement, timeout=5)
        except case.firmdb.Error as error:
            reasons.add(error.reason)
            answers.append(
                f"{statement[:6]}: {type(error).__name__}, {error.reason}, after {time.monotonic() - start_time:.1f} s"
            )
    if reasons - {"limit_exceeded"}:
        raise PromiseBroken(answers)
    return answers


run_case(check_promise)
