"""Readings and scans of a table that another client replaces."""

from datetime import UTC, datetime

import psycopg
from cluster_test_case import GatewayTestCase

import firmdb

PHASOR_TABLE = """DROP TABLE IF EXISTS phasor;
CREATE TABLE phasor (site integer PRIMARY KEY, at timestamptz, {})
WITH (site_column = site, time_column = at, valid_for = '60s')"""
PAGE_TABLE = """DROP TABLE IF EXISTS page;
CREATE TABLE page (site integer, id integer, body text, PRIMARY KEY (site, id))
WITH (site_column = site)"""


class ReplacedTableTest(GatewayTestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(firmdb.Client(self.cluster_file))
        self.connection = self.enterContext(
            psycopg.connect(self.format_connection_string(), autocommit=True)
        )
        self.connection.execute("SET deadline = '50s'")

    def test_copy_of_readings_fails(self) -> None:
        self.client.apply_definitions(PHASOR_TABLE.format("mw float8, hz float8"))
        with (
            self.assertRaisesRegex(psycopg.Error, "has other columns"),
            self.connection.cursor().copy("COPY phasor (site, at, mw, hz) FROM STDIN") as copy,
        ):
            self.client.apply_definitions(PHASOR_TABLE.format("hz float8, mw float8"))
            copy.write_row((0, datetime.now(UTC), 900, 50))
        self.assertEqual(list(self.client.scan_table("phasor")), [])

    def test_insert_of_a_reading_uses_the_new_columns(self) -> None:
        for columns in ["mw float8, hz float8", "hz float8, mw float8"] * 3:
            self.client.apply_definitions(PHASOR_TABLE.format(columns))
            self.connection.execute(
                "INSERT INTO phasor (site, at, mw, hz) VALUES (0, now() - interval '1s', 900, 50)"
            )
            result = self.client.execute_sql("SELECT mw, hz FROM phasor", timeout=50)
            self.assertEqual(result.rows, [(900, 50)])

    def test_insert_of_a_reading_uses_the_new_types_and_defaults(self) -> None:
        tables = [
            ("mw integer, hz float8 DEFAULT 50", "0.4", (0, 50)),
            ("mw float8, hz float8 DEFAULT 60", "0.4", (0.4, 60)),
            ("mw smallint, hz float8", "7", (7, None)),
            ("mw bigint, hz float8", "100000", (100_000, None)),
        ]
        for columns, value, expected in tables * 3:
            self.client.apply_definitions(PHASOR_TABLE.format(columns))
            self.connection.execute(
                f"INSERT INTO phasor (site, at, mw) VALUES (0, now() - interval '1s', {value})"
            )
            result = self.client.execute_sql("SELECT mw, hz FROM phasor", timeout=50)
            self.assertEqual(result.rows, [expected])

    def test_scan_fails(self) -> None:
        self.client.apply_definitions(PAGE_TABLE)
        for first in range(0, 400, 50):
            self.client.execute_sql(
                f"DO $$ BEGIN FOR i IN {first}..{first + 49} LOOP "
                "INSERT INTO page VALUES (0, i, repeat('x', 8000)); END LOOP; END $$",
                timeout=50,
            )
        rows = self.client.scan_table("page")
        next(rows)
        self.client.apply_definitions(PAGE_TABLE)
        with self.assertRaises(firmdb.ConflictError):
            list(rows)

    def test_scan_with_an_outdated_cluster_file_fails(self) -> None:
        text = self.cluster_file.read_text()
        last_site = text[text.rindex("[[sites]]") : text.index("\n", text.rindex("replicas"))]
        with (
            firmdb.Client(self.write_file("old.toml", text.replace(last_site, ""))) as client,
            self.assertRaisesRegex(firmdb.InvalidRequestError, "the cluster has 3 sites"),
        ):
            list(client.scan_table("feeder"))
