"""COPY TO through the extended protocol sends no CopyDone, and in binary format no trailer.

For an empty table it sends no header either, so the export is not a valid COPY file.
Control: the same statement through the simple protocol.
"""

import psycopg
from harness import Case, expect_equal, run_case

EMPTY_EXPORT = b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\xff\xff"


def check_export(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cluster.connect_client().apply_definitions("CREATE TABLE feeder (site int PRIMARY KEY) WITH (site_column = site)")
    session = psycopg.connect(cluster.start_gateway(), autocommit=True)
    statement = b"COPY feeder TO STDOUT (FORMAT binary)"
    result = session.pgconn.exec_(statement) if case.is_control else session.pgconn.exec_params(statement, [])
    assert result.status == psycopg.pq.ExecStatus.COPY_OUT
    data = b""
    while (chunk := session.pgconn.get_copy_data(0))[0] > 0:
        data += bytes(chunk[1])
    expect_equal("export", data, EMPTY_EXPORT)


run_case(check_export)
