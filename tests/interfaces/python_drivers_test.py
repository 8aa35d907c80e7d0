"""SQLAlchemy, pandas, asyncpg and psycopg2 against the gateway."""

import asyncio
import io
from datetime import UTC, date, datetime, timedelta

import asyncpg
import pandas as pd
import psycopg2
import sqlalchemy as sa
from cluster_test_case import GatewayTestCase
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session

TIME = datetime(2025, 3, 4, tzinfo=UTC)


class PythonDriversTest(GatewayTestCase):
    def setUp(self) -> None:
        self.address = f"//admin:{self.password}@127.0.0.1:{self.port}/firmdb"
        self.engine = sa.create_engine(f"postgresql+psycopg2:{self.address}")
        self.addCleanup(self.engine.dispose)

    def test_reflection(self) -> None:
        inspector = sa.inspect(self.engine)
        self.assertCountEqual(inspector.get_table_names(), ["feeder", "flow", "sample"])
        self.assertFalse(inspector.has_table("it's missing"))
        key = inspector.get_pk_constraint("feeder")
        self.assertEqual(key["constrained_columns"], ["site", "id"])
        load = inspector.get_columns("feeder")[2]
        self.assertEqual(
            (str(load["type"]), load["nullable"], load["default"]), ("BIGINT", False, "0")
        )
        self.assertEqual(inspector.get_check_constraints("feeder")[0]["sqltext"], "load_kw >= 0")

    def test_schema_qualified_table(self) -> None:
        frame = pd.read_sql_table("flow", self.engine, schema="public")
        self.assertEqual(list(frame.columns), ["site", "line", "mw", "sampled_at"])

    def test_catalog_query_errors(self) -> None:
        joins = ", ".join(f"pg_attribute a{index}" for index in range(8))
        for query, message in (
            ("SELECT relacl FROM pg_class", "no such column: relacl"),
            ("SELECT oid FROM pg_class WHERE relname ~ 'f'", "operator"),
            (f"SELECT count(*) FROM {joins}", "too many steps"),
        ):
            with (
                self.engine.connect() as connection,
                self.assertRaisesRegex(sa.exc.DBAPIError, message),
            ):
                connection.exec_driver_sql(query)

    def test_orm(self) -> None:
        base = automap_base()
        base.prepare(autoload_with=self.engine)
        feeder = base.classes.feeder
        with Session(self.engine) as session:
            session.add_all([feeder(site=1, id=1), feeder(site=1, id=2)])
            session.commit()
            query = session.query(feeder).filter_by(site=1)
            self.assertEqual((query.count(), query.limit(1).count()), (2, 1))
            session.get(feeder, (1, 1)).load_kw += 7
            session.delete(session.get(feeder, (1, 2)))
            session.commit()
        self.assertEqual(self.query_csv("SELECT id, load_kw FROM feeder WHERE site = 1"), ["1,7"])

    def test_rollback_to_savepoint_fails_block(self) -> None:
        with (
            self.assertRaisesRegex(sa.exc.OperationalError, "whole block was rolled back"),
            self.engine.begin() as connection,
        ):
            with connection.begin_nested():
                connection.exec_driver_sql("INSERT INTO feeder (site, id) VALUES (2, 1)")
            with self.assertRaises(sa.exc.NotSupportedError):
                connection.exec_driver_sql("SAVEPOINT a; ROLLBACK TO a")
        self.assertEqual(self.query_csv("SELECT id FROM feeder WHERE site = 2"), [])

    def test_pandas(self) -> None:
        frame = pd.DataFrame({"site": 0, "id": range(1000), "ratio": 0.5, "seen_at": TIME})
        frame.to_sql("sample", self.engine, if_exists="append", index=False)
        for source in ("sample", "SELECT * FROM sample"):
            actual = pd.read_sql(source, self.engine).query("site == 0")[frame.columns]
            self.assertEqual(actual.to_dict(), frame.to_dict())

    def test_time_without_offset_is_in_session_zone(self) -> None:
        connection = psycopg2.connect(self.format_connection_string("options='-c timezone=2'"))
        self.addCleanup(connection.close)
        cursor = connection.cursor()
        cursor.execute("SELECT %s, %s", [TIME.replace(tzinfo=None), date(2025, 3, 4)])
        self.assertEqual(cursor.fetchone(), (TIME - timedelta(hours=2),) * 2)

    def test_asyncpg_pool_and_binary_copy(self) -> None:
        row = (2, 1, True, None, 0.5, "é", TIME, timedelta(seconds=3))

        async def copy_rows() -> None:
            async with asyncpg.create_pool(f"postgresql:{self.address}", min_size=1) as pool:
                await pool.copy_records_to_table("sample", records=[row])
                output = io.BytesIO()
                await pool.copy_from_table("sample", output=output, format="binary")
                await pool.execute("DELETE FROM sample")
                truncated = io.BytesIO(output.getvalue()[:-5])
                with self.assertRaisesRegex(asyncpg.BadCopyFileFormatError, "period"):
                    await pool.copy_to_table("sample", source=truncated, format="binary")
                output.seek(0)
                await pool.copy_to_table("sample", source=output, format="binary")
                self.assertEqual(
                    tuple(await pool.fetchrow("SELECT * FROM sample WHERE site = 2")), row
                )
                self.assertEqual(
                    await pool.fetchval("SELECT $1::timestamp", TIME.replace(tzinfo=None)), TIME
                )
                self.assertEqual(await pool.fetchval("SELECT $1::date", TIME.date()), TIME)

        asyncio.run(copy_rows())
