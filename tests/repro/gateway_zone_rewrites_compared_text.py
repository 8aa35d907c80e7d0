"""Outside UTC, the gateway rewrites a text literal in a constant CASE, which then takes the wrong branch.

psycopg2 passes parameters as literals. The statement maps a placeholder date to NULL, and stores that date instead.
`--control` uses a session in UTC.
"""

import psycopg2
from harness import Case, expect_equal, run_case

INSERT_STATEMENT = (
    "INSERT INTO permit VALUES (0, 1, CASE WHEN %(day)s = '1970-01-01' THEN NULL ELSE %(day)s::timestamptz END) "
    "RETURNING ends_at"
)


def check_compared_text(case: Case) -> str:
    time_zone = "UTC" if case.is_control else "Europe/Berlin"
    connection = psycopg2.connect(case.start_cluster(site_count=1).start_gateway(), options=f"-c timezone={time_zone}")
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute(
        "CREATE TABLE permit (site int, id int, ends_at timestamptz, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    cursor.execute(INSERT_STATEMENT, {"day": "1970-01-01"})
    expect_equal("the stored ends_at", cursor.fetchone()[0], None)
    return "the placeholder became NULL"


if __name__ == "__main__":
    run_case(check_compared_text)
