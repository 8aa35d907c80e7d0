"""A value that FirmDB cannot store raises TypeError, ValueError or OverflowError.

Trigger: a phasor, numpy.complex128(300+400j), is published to a double precision column.
Expected: TypeError, as for Python's own complex.
Got: 300.0 is stored, with only NumPy's ComplexWarning, which Python prints once.
Control: complex(300, 400).
"""

from datetime import UTC, datetime

import numpy
from harness import Case, PromiseBroken, run_case


def check_complex_value(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(
        "CREATE TABLE phasor (site int PRIMARY KEY, amperes float8, at timestamptz)"
        " WITH (site_column = site, time_column = at, valid_for = '10s')"
    )
    value = complex(300, 400) if case.is_control else numpy.complex128(300 + 400j)
    try:
        client.publish_readings("phasor", [(0, value, datetime.now(UTC))])
    except (TypeError, ValueError) as error:
        return repr(error)
    raise PromiseBroken(f"stored {client.execute_sql('SELECT amperes FROM phasor').rows}")


run_case(check_complex_value)
