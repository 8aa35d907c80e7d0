"""ADD COLUMN and a change of valid_for, while real clients use the tables."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from threading import Event

import asyncpg
import psycopg
import sqlalchemy as sa
from cluster_test_case import TIMEOUT_SECONDS, GatewayTestCase

import firmdb


class AlterTableTest(GatewayTestCase):
    def setUp(self) -> None:
        self.address = f"//admin:{self.password}@127.0.0.1:{self.port}/firmdb"
        self.connection = self.enterContext(
            psycopg.connect(self.format_connection_string(), autocommit=True)
        )

    def create_table(self, name: str) -> None:
        self.connection.execute(
            f"CREATE TABLE {name} (site int, id int, PRIMARY KEY (site, id))"
            f"WITH (site_column = site); INSERT INTO {name} VALUES (1, 1)"
        )

    def wait_for_load(self, minimum: int) -> int:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (load := int(self.query_csv("SELECT sum(load_kw) FROM feeder")[0])) < minimum:
            self.assertLess(time.monotonic(), deadline)
        return load

    def test_feed_and_rule_continue(self) -> None:
        self.connection.execute("INSERT INTO feeder VALUES (0, 1), (1, 1), (2, 1)")
        client = self.enterContext(firmdb.Client(self.cluster_file, site=1))
        is_stopped = Event()

        def publish_overloads() -> int:
            overload_count = 0
            while not is_stopped.wait(0.01):
                for mw in (1500.0, 500.0):
                    rows = [(site, 1, mw, datetime.now(UTC)) for site in range(3)]
                    self.assertEqual(client.publish_readings("flow", rows).accepted_count, 3)
                overload_count += 3
            return overload_count

        with ThreadPoolExecutor() as executor:
            feed = executor.submit(publish_overloads)
            try:
                load = self.wait_for_load(9)
                for script in (
                    "ALTER TABLE flow ADD COLUMN quality smallint NOT NULL DEFAULT 3",
                    "ALTER TABLE feeder ADD COLUMN owner text DEFAULT 'north'",
                    "ALTER TABLE flow SET (valid_for = '10s')",
                ):
                    self.connection.execute(script)
                    load = self.wait_for_load(load + 9)
            finally:
                is_stopped.set()
        self.assertEqual(self.wait_for_load(feed.result()), feed.result())

        client.publish_readings("flow", [(0, 2, 1.0, datetime.now(UTC), 9)])
        old_row = (0, 3, 1.0, datetime.now(UTC) - timedelta(seconds=15))
        with self.assertRaises(firmdb.PublishError) as raised:
            client.publish_readings("flow", [old_row])
        self.assertEqual(raised.exception.result.expired_count, 1)
        self.assertEqual(self.query_csv("SELECT quality FROM flow WHERE site = 0"), ["3", "9"])

    def test_rows_of_a_scan_have_one_length(self) -> None:
        self.connection.execute(
            "CREATE TABLE wide (site int, id int, note text, PRIMARY KEY (site, id))"
            "WITH (site_column = site)"
        )
        for first_id in range(0, 5000, 1000):
            self.connection.execute(
                "INSERT INTO wide SELECT 0, id, repeat('x', 200) FROM unnest(%s) AS id",
                [list(range(first_id, first_id + 1000))],
            )
        with firmdb.Client(self.cluster_file) as client:
            rows = client.scan_table("wide")
            next(rows)
            self.connection.execute("ALTER TABLE wide ADD COLUMN kw int DEFAULT 7")
            self.assertEqual([len(row) for row in rows], [3] * 4999)
        self.connection.execute("DROP TABLE wide")

    def test_copy_may_omit_added_columns(self) -> None:
        self.create_table("copied")
        cursor = self.connection.cursor()
        with cursor.copy("COPY copied FROM STDIN") as copy:
            copy.write_row((1, 2))
            self.get_output(self.run_sql("-c", "ALTER TABLE copied ADD a int DEFAULT 7, ADD b int"))
            copy.write_row((1, 3))
        with cursor.copy("COPY copied FROM STDIN") as copy:
            copy.write_row((1, 4, 8))
        with cursor.copy("COPY copied FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "int4"])
            copy.write_row((1, 5))
        with (
            self.assertRaisesRegex(psycopg.Error, "line 2.*expected 3 fields, found 2"),
            cursor.copy("COPY copied FROM STDIN") as copy,
        ):
            copy.write("1\t6\t8\n1\t7\n")
        with cursor.copy("COPY copied TO STDOUT (FORMAT csv)") as copy:
            self.assertEqual(b"".join(copy), b"1,1,7,\n1,2,7,\n1,3,7,\n1,4,8,\n1,5,7,\n")

    def test_prepared_star_in_psycopg(self) -> None:
        self.create_table("listed")
        query = "SELECT * FROM listed WHERE site = %s"
        with psycopg.connect(self.format_connection_string()) as reader:
            self.assertEqual(reader.execute(query, [1], prepare=True).fetchall(), [(1, 1)])
            self.connection.execute("ALTER TABLE listed ADD a int DEFAULT 7")
            for prepare in (True, False):
                self.assertEqual(reader.execute(query, [1], prepare=prepare).fetchall(), [(1, 1)])
            reader.commit()
            self.assertEqual(reader.execute(query, [1], prepare=True).fetchall(), [(1, 1, 7)])

    def test_cached_star_in_asyncpg(self) -> None:
        self.create_table("cached")

        async def fetch_rows() -> list[tuple[int, ...]]:
            connection = await asyncpg.connect(f"postgresql:{self.address}")
            rows = await connection.fetch("SELECT * FROM cached")
            self.connection.execute("ALTER TABLE cached ADD a int DEFAULT 7")
            rows += await connection.fetch("SELECT * FROM cached")
            await connection.close()
            return [tuple(row) for row in rows]

        self.assertEqual(asyncio.run(fetch_rows()), [(1, 1), (1, 1, 7)])

    def test_reflection(self) -> None:
        self.create_table("reflected")
        engine = sa.create_engine(f"postgresql+psycopg2:{self.address}")
        self.addCleanup(engine.dispose)
        with engine.begin() as connection:
            connection.exec_driver_sql("ALTER TABLE reflected ADD a int DEFAULT 7 CHECK (a > 0)")
        inspector = sa.inspect(engine)
        self.assertEqual(inspector.get_columns("reflected")[2]["default"], "7")
        self.assertEqual(inspector.get_check_constraints("reflected")[0]["sqltext"], "a > 0")
