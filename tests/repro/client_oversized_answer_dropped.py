"""A query that uses more than 3 MiB of readings fails with limit_exceeded.

Trigger: no fault. SELECT sum(mw) over 40,000 readings with text tags of 90 bytes.
Expected: limit_exceeded at once.
Got: no answer until the deadline, and then refused / deadline_missed or outcome_unknown. The abort carries all
readings, so the transport drops it, and the leader runs the query again for each retransmission.
Control: tags of 50 bytes, with which the abort fits a message.
"""

from datetime import UTC, datetime

from harness import expect_equal, run_case


def check_answer(case):
    client = case.start_cluster(site_count=4, replica_count=1).connect_client()
    client.apply_definitions("""
CREATE TABLE line_flow (site int, tag text, mw float8, at timestamptz, PRIMARY KEY (site, tag))
                                WITH (site_column = site, time_column = at, valid_for = '60 s')""")
    client.publish_readings(
        "line_flow",
        [
            (site, str(index).zfill(50 if case.is_control else 90), 1.0, datetime.now(UTC))
            for site in range(4)
            for index in range(10_000)
        ],
    )
    try:
        expect_equal("sum", client.execute_sql("SELECT sum(mw) FROM line_flow").rows, [(40_000.0,)])
    except case.firmdb.Error as error:
        expect_equal(f"reason of {type(error).__name__}", error.reason, "limit_exceeded")


run_case(check_answer)
