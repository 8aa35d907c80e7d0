"""Reads the row that main.cpp committed. Usage: read_row.py CLUSTER_FILE"""

import sys

import firmdb

with firmdb.Client(sys.argv[1]) as client:
    rows = client.execute_sql("SELECT load_kw FROM feeder", timeout=30).rows
    assert rows == [(4200,)], rows
