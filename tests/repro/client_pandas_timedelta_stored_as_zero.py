"""The Python client stores a pandas 2 Timedelta with a resolution of seconds or milliseconds as zero.

Such a Timedelta is a timedelta whose C fields are zero, and which overrides its attributes.
The argument is a site-packages directory with pandas 2. Without it, an equivalent subclass stands in.
Control: the same value as a plain timedelta.
"""

import importlib
import sys
from datetime import timedelta

from harness import Case, expect_equal, run_case

DURATION = timedelta(minutes=15)


class CoarseTimedelta(timedelta):
    days, seconds, microseconds = DURATION.days, DURATION.seconds, DURATION.microseconds


def check_interval(case: Case) -> None:
    value = CoarseTimedelta()
    if case.arguments:
        sys.path.insert(0, case.arguments[0])
        pandas = importlib.import_module("pandas")
        value = pandas.Timestamp("2025-01-01 10:15") - pandas.Timestamp("2025-01-01 10:00")
        assert isinstance(value, timedelta) and value == DURATION
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions("CREATE TABLE setting (site int PRIMARY KEY, lockout interval) WITH (site_column = site)")
    client.execute_sql("INSERT INTO setting VALUES (0, $1)", [DURATION if case.is_control else value])
    expect_equal("stored interval", client.execute_sql("SELECT lockout FROM setting").rows, [(DURATION,)])


run_case(check_interval)
