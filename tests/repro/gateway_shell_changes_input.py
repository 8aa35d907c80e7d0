"""`firmdb sql` gives the gateway's sessions.

Triggers: (1) a string literal or quoted CSV field with a carriage return; (2) one `-c` with two statements, of
which the second fails; (3) two `-c "COPY ... FROM STDIN"` whose inputs are separated by the end marker.
Expected: the rows that psql stores through the gateway. An exit code of 1 with no stored row is accepted too.
Got: (1) the text is stored with line feeds instead; (2) the first statement stays committed; (3) the second input
is discarded, with exit code 0. The control runs psql instead.
"""

import subprocess

import harness
import psycopg

COPY = "COPY note FROM STDIN CSV"
CASES = [
    (["-c", "INSERT INTO note VALUES (0, 1, 'a\r\nb\rc')"], b"", [(1, "a\r\nb\rc")]),
    ([], COPY.encode() + b';\n0,1,"a\r\nb"\n\\.\n', [(1, "a\r\nb")]),
    (["-c", "INSERT INTO note VALUES (0, 1, 'debit'); INSERT INTO note VALUES (0, 1, 'credit')"], b"", []),
    (["-c", COPY, "-c", COPY], b"0,1,a\n\\.\n0,2,b\n\\.\n", [(1, "a"), (2, "b")]),
]


def check_shell(case):
    cluster = case.start_cluster()
    dsn = cluster.start_gateway()
    admin = psycopg.connect(dsn, autocommit=True)
    admin.execute("CREATE TABLE note (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site)")
    program = ["psql", "-X", dsn] if case.is_control else [case.build / "bin/firmdb", "sql", "--cluster", cluster.file]
    wrong_count = 0
    for arguments, data, expected in CASES:
        exit_code = subprocess.run(
            program + arguments, input=data, capture_output=True, timeout=20, check=False
        ).returncode
        rows = admin.execute("DELETE FROM note RETURNING id, body").fetchall()
        if rows != expected and (exit_code, rows) != (1, []):
            wrong_count += 1
            print(f"{arguments} {data}: expected {expected}, got {rows} with exit code {exit_code}")
    harness.expect_equal("wrong results", wrong_count, 0)


harness.run_case(check_shell)
