"""Statements of one gateway session right after another session's DDL has returned."""

import asyncio

import asyncpg
import psycopg
from cluster_test_case import GatewayTestCase

# The session's client learns of the DDL by itself within 50 ms, so one attempt may be too slow.
ATTEMPT_COUNT = 3


class StatementDescriptionTest(GatewayTestCase):
    def setUp(self) -> None:
        self.owner = self.connect(0)
        self.user = self.connect(1)

    def connect(self, site: int) -> psycopg.Connection:
        text = self.format_connection_string(f"dbname=site{site}")
        return self.enterContext(psycopg.connect(text, autocommit=True))

    def replace_table(self, columns: str) -> None:
        self.owner.execute(
            f"""DROP TABLE IF EXISTS meter;
                CREATE TABLE meter (site int PRIMARY KEY, {columns}) WITH (site_column = site)"""
        )

    async def insert_after_replacement(self, old_columns: str, new_columns: str) -> dict:
        insert = "INSERT INTO meter (site, low) VALUES (1, $1) RETURNING *"
        self.replace_table(old_columns)
        connection = await asyncpg.connect(
            host="127.0.0.1", port=self.port, user="admin", password=self.password, database="site1"
        )
        try:
            await connection.fetchrow(insert, 50)
            self.replace_table(new_columns)
            return dict(await connection.fetchrow(insert, 50))
        finally:
            await connection.close()

    def test_cached_statement_is_prepared_again_before_it_runs(self) -> None:
        for new_columns, expected in [
            ("high bigint, low bigint", {"site": 1, "low": 50, "high": None}),
            ("low float8, high bigint", {"site": 1, "low": 50, "high": None}),
            ("low bigint", {"site": 1, "low": 50}),
        ] * ATTEMPT_COUNT:
            with self.subTest(new_columns):
                insertion = self.insert_after_replacement("low bigint, high bigint", new_columns)
                self.assertEqual(asyncio.run(insertion), expected)

    def test_text_parameter_is_parsed_for_the_new_column(self) -> None:
        insert = "INSERT INTO meter VALUES (1, %s) RETURNING 1"
        for _ in range(ATTEMPT_COUNT):
            self.replace_table("code int")
            self.user.execute(insert, ["007"])
            self.replace_table("code text")
            self.user.execute(insert, ["007"])
            self.assertEqual(self.query_csv("SELECT code FROM meter"), ["007"])

    def test_star_includes_a_column_that_was_just_added(self) -> None:
        query = "SELECT * FROM meter WHERE site = %s"
        for _ in range(ATTEMPT_COUNT):
            self.replace_table("kw int")
            self.user.execute(query, [1])
            self.owner.execute("ALTER TABLE meter ADD COLUMN note text")
            self.assertEqual(len(self.user.execute(query, [1]).description), 3)

    def test_local_time_literal_is_read_for_the_new_column(self) -> None:
        self.user.execute("SET timezone = 'Europe/Berlin'")
        insert = "INSERT INTO meter VALUES (1, '2025-01-01 10:00')"
        for column, expected in [
            ("at text", "2025-01-01 10:00"),
            ("at timestamptz", "2025-01-01 09:00:00+00"),
        ] * ATTEMPT_COUNT:
            self.replace_table(column)
            self.user.execute(insert, prepare=False)
            self.assertEqual(self.query_csv("SELECT at FROM meter"), [expected])

    def test_block_keeps_its_columns(self) -> None:
        self.replace_table("kw int")
        with self.user.transaction():
            self.user.execute("SELECT 1")
            self.owner.execute("ALTER TABLE meter ADD COLUMN note text")
            with self.user.cursor().copy("COPY meter FROM STDIN") as copy:
                copy.write_row([1, 5])
            rows = self.user.execute("SELECT * FROM meter WHERE site = %s", [1]).fetchall()
        self.assertEqual(rows, [(1, 5)])
