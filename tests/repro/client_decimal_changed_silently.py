"""A value that FirmDB cannot store raises an exception.

Trigger: Decimal parameters that their columns cannot hold.
Expected: an exception, as for Decimal("2.5") in a bigint and the literal 1e400 in a double.
Got: they commit as Infinity, 0 and a truncated integer.
Control: Decimals that fit.
"""

import contextlib
from decimal import Decimal

from harness import expect_equal, run_case


def check_values(case):
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions("CREATE TABLE item (site int PRIMARY KEY, f float8, n bigint) WITH (site_column = site)")
    client.execute_sql("INSERT INTO item VALUES (0, 0, 0)")
    values = (
        [("f", "1.5"), ("n", "9007199254740993")]
        if case.is_control
        else [("f", "1e400"), ("f", "1e-400"), ("n", "9007199254740993.9")]
    )
    changed = {}
    for column, text in values:
        with contextlib.suppress(case.firmdb.AbortedError, TypeError, ValueError, OverflowError):
            stored = client.execute_sql(
                f"UPDATE item SET {column} = $1 WHERE site = 0 RETURNING {column}", [Decimal(text)]
            ).rows[0][0]
            if stored != Decimal(text):
                changed[text] = stored
    expect_equal("values that were stored as others", changed, {})


run_case(check_values)
