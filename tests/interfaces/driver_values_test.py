"""Values and transactions through PostgreSQL drivers, compared with what PostgreSQL 15 gives."""

import asyncio
import contextlib
import subprocess
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import asyncpg
import psycopg
from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, GatewayTestCase
from psycopg.types.numeric import Int8


class DriverTestCase(GatewayTestCase):
    def setUp(self) -> None:
        self.connection = self.enterContext(
            psycopg.connect(self.format_connection_string(), autocommit=True)
        )
        self.connection.execute("DELETE FROM feeder")

    def fetch_value(self, query: str, *parameters: object) -> object:
        return self.connection.execute(query, parameters or None).fetchall()[0][0]

    def list_ids(self) -> list[int]:
        return [row[0] for row in self.connection.execute("SELECT id FROM feeder ORDER BY id")]


class ParameterTest(DriverTestCase):
    def test_declared_types_decide_the_arithmetic(self) -> None:
        self.connection.execute("INSERT INTO feeder VALUES (0, 1, 1500)")
        for query, parameters, expected in [
            ("SELECT load_kw / %s FROM feeder", [Decimal(1000)], 1.5),
            ("SELECT count(*) FROM feeder WHERE id < %s", [Decimal("1.5")], 1),
            ("SELECT count(*) FROM feeder WHERE id < %s", [2**40], 1),
            ("SELECT %s < %s", [Decimal(9), Decimal(10)], True),
            ("SELECT %s + %s", [Decimal("0.1"), Decimal("0.2")], 0.3),
            ("SELECT round(%s)", [Decimal("2.5")], 3),
            ("SELECT 'limit ' || %b", [Decimal("1.50")], "limit 1.50"),
            ("SELECT %b::text", [Decimal("-20000.00")], "-20000.00"),
            ("SELECT %s::bigint", [Decimal(2**53 + 1)], 2**53 + 1),
            ("SELECT abs(%s) / 2", [7], 3),
            ("SELECT %s << 40", [Int8(1)], 2**40),
            ("SELECT -%s", [2**53 + 1], -(2**53) - 1),
        ]:
            with self.subTest(query):
                self.assertEqual(self.fetch_value(query, *parameters), expected)

    def test_wider_types_still_convert_to_columns_and_arguments(self) -> None:
        self.connection.execute("INSERT INTO feeder VALUES (%s, %s)", [Int8(0), Decimal(1)])
        self.connection.execute("CALL add_load(%s, %s, %s)", [Int8(0), Int8(1), Decimal(5)])
        query = "SELECT load_kw FROM feeder WHERE site = %s AND id = %s LIMIT %s"
        self.assertEqual(self.fetch_value(query, Int8(0), Decimal(1), 1), 5)

    def test_error_position_is_in_the_text_of_the_client(self) -> None:
        with self.assertRaises(psycopg.ProgrammingError) as raised:
            self.connection.execute("SELECT %s, missing", [1])
        self.assertEqual(raised.exception.diag.statement_position, str(len("SELECT $1, m")))

    def test_date_has_no_time_of_day(self) -> None:
        self.connection.execute("SET timezone = 'Europe/Berlin'")
        for text in ("2025-03-04", "2025-03-04T10:30:00.000+00:00", "2025-03-04 23:30-08"):
            value = self.fetch_value("SELECT (%s::date)::text", text)
            self.assertEqual(value, "2025-03-03 23:00:00+00", text)

    def test_local_timestamp_ignores_an_offset(self) -> None:
        value = self.fetch_value("SELECT (%s::timestamp)::text", "2025-03-04 10:00:00+01")
        self.assertEqual(value, "2025-03-04 10:00:00+00")

    def test_cast_of_a_parameter_does_not_change_its_other_uses(self) -> None:
        with self.assertRaisesRegex(psycopg.NotSupportedError, "pass it twice"):
            self.connection.execute(
                "SELECT %(t)s::timestamptz, %(t)s::date", {"t": "2025-03-04 23:30+02"}
            )
        value = self.fetch_value("SELECT CAST(%s AS timestamp)::text", datetime(2025, 3, 4, 10))
        self.assertEqual(value, "2025-03-04 10:00:00+00")

    def test_unicode_literal_is_not_read_in_utc(self) -> None:
        self.connection.execute("SET timezone = 'Europe/Berlin'")
        with self.assertRaisesRegex(psycopg.DataError, "plain single quotes"):
            self.connection.execute("SELECT least(U&'2025-01-01 10:00', now())")

    def test_assignment_does_not_cast_text_in_utc(self) -> None:
        self.connection.execute("INSERT INTO sample (site, id, label) VALUES (0, 1, '2025-03-04')")
        self.connection.execute("SET timezone = 'Europe/Berlin'")
        with self.assertRaisesRegex(psycopg.DataError, "runs in UTC"):
            self.connection.execute(
                "DO $$ DECLARE r record; BEGIN SELECT * INTO r FROM sample;"
                "r.seen_at := r.label; UPDATE sample SET seen_at = r.seen_at; END $$"
            )

    def test_catalog_query_reads_boolean_strings(self) -> None:
        query = "SELECT count(*) FROM pg_attribute WHERE "
        expected = self.fetch_value(query + "attnotnull")
        for condition in ("= 't'", "= 'true'::bool", "IN ('yes')", "<> 'f' AND 'on' = attnotnull"):
            self.assertEqual(self.fetch_value(f"{query} attnotnull {condition}"), expected)

    def test_nested_catalog_query_is_refused(self) -> None:
        query = "1"
        for _ in range(18):
            query = f"(SELECT unnest({query}) FROM pg_am)"
        with self.assertRaisesRegex(psycopg.Error, "size of a translated catalog query"):
            self.connection.execute("SELECT " + query)


class TransactionTest(DriverTestCase):
    def test_commit_reports_a_block_that_a_savepoint_could_not_save(self) -> None:
        with self.assertRaises(psycopg.Error) as raised, self.connection.transaction():
            self.connection.execute("INSERT INTO feeder VALUES (0, 1)")
            with contextlib.suppress(psycopg.IntegrityError), self.connection.transaction():
                self.connection.execute("INSERT INTO feeder VALUES (0, 1)")
        self.assertEqual((raised.exception.sqlstate, self.list_ids()), ("40000", []))

    def test_batch_is_one_transaction(self) -> None:
        insert = "INSERT INTO feeder VALUES (%s, %s)"
        with self.assertRaises(psycopg.errors.UniqueViolation):
            self.connection.cursor().executemany(insert, [(0, 1), (1, 2), (0, 1)])
        self.assertEqual(self.list_ids(), [])
        self.connection.cursor().executemany(insert, [(0, 1), (1, 2)])
        self.assertEqual(self.query_csv("SELECT id FROM feeder ORDER BY id"), ["1", "2"])

    def test_suspended_portals_are_bounded(self) -> None:
        async def open_portals(reads_all_rows: bool) -> None:
            connection = await asyncpg.connect(
                host="127.0.0.1", port=self.port, user="admin", password=self.password
            )
            try:
                await connection.transaction().start()
                for _ in range(40):
                    query = "SELECT $1::text FROM pg_attribute"
                    cursor = await connection.cursor(query, "x" * 20_000)
                    await cursor.fetch(1)
                    if reads_all_rows:
                        await cursor.fetch(100_000)
            finally:
                await connection.close()

        asyncio.run(open_portals(reads_all_rows=True))
        with self.assertRaisesRegex(asyncpg.ProgramLimitExceededError, "32 MiB"):
            asyncio.run(open_portals(reads_all_rows=False))

    def test_failed_commit_of_a_batch_keeps_its_error(self) -> None:
        self.connection.execute(
            """CREATE PROCEDURE reject() LANGUAGE plpgsql AS $$ BEGIN RAISE 'rejected'; END $$;
               CREATE RULE at_commit AS ON INSERT TO feeder
               DO ALSO SELECT trigger_transaction(reject(), coupling => 'deferred')"""
        )
        self.addCleanup(self.connection.execute, "DROP RULE at_commit ON feeder")
        with self.assertRaisesRegex(psycopg.errors.RaiseException, "rejected"):
            self.connection.cursor().executemany("INSERT INTO feeder VALUES (0, %s)", [(1,), (2,)])
        self.assertEqual(self.list_ids(), [])

    def test_set_local_applies_to_its_pipeline(self) -> None:
        with self.connection.pipeline():
            self.connection.execute("SET LOCAL criticality = 8")
            cursor = self.connection.execute("SELECT current_criticality()")
        self.assertEqual(cursor.fetchall(), [(8,)])

    def test_failed_parse_removes_the_unnamed_statement(self) -> None:
        self.connection.execute("INSERT INTO feeder VALUES (0, 1, 0)")
        libpq = self.connection.pgconn
        libpq.exec_params(b"UPDATE feeder SET load_kw = load_kw + 1", [])
        libpq.prepare(b"", b"SELECT missing FROM feeder")
        libpq.exec_prepared(b"", [])
        self.assertEqual(self.fetch_value("SELECT load_kw FROM feeder"), 1)

    def test_deallocate_runs_among_other_statements(self) -> None:
        with self.connection.transaction():
            self.connection.execute("INSERT INTO feeder VALUES (0, 1); DEALLOCATE ALL; SELECT 1")
        self.assertEqual(self.list_ids(), [1])


class CopyTest(DriverTestCase):
    def copy_text(self, options: str, text: str) -> None:
        with self.connection.cursor().copy(f"COPY feeder (site, id) FROM STDIN {options}") as copy:
            copy.write(text)

    def test_blank_header_is_the_header(self) -> None:
        for header in (",\r\n", "\n", ",\nsite,id\n"):
            self.copy_text("CSV HEADER", header + "0,1\n0,2\n")
            self.assertEqual(self.list_ids(), [1, 2], header)
            self.connection.execute("DELETE FROM feeder")

    def test_input_within_the_limits_of_a_transaction_is_atomic(self) -> None:
        with self.assertRaises(psycopg.errors.UniqueViolation):
            self.copy_text("CSV", "".join(f"0,{index}\n" for index in (*range(1000), 999)))
        self.assertEqual(self.list_ids(), [])

    def test_negative_number_is_a_null_marker(self) -> None:
        statement = "COPY sample (site, id, total) FROM STDIN (FORMAT csv, NULL -9999)"
        with self.connection.cursor().copy(statement) as copy:
            copy.write("0,1,0\n0,2,-9999\n")
        rows = self.connection.execute("SELECT total FROM sample").fetchall()
        self.assertEqual(rows, [(0,), (None,)])

    def test_rules_see_all_rows(self) -> None:
        self.connection.execute(
            """CREATE PROCEDURE require_all() LANGUAGE plpgsql AS $$ BEGIN
               IF (SELECT count(*) FROM feeder) < 600 THEN RAISE 'a part'; END IF; END $$;
               CREATE RULE complete AS ON INSERT TO feeder WHERE NEW.id = 0
               DO ALSO SELECT trigger_transaction(require_all(), coupling => 'immediate')"""
        )
        self.addCleanup(self.connection.execute, "DROP RULE complete ON feeder")
        with self.connection.transaction():
            self.copy_text("CSV", "".join(f"0,{index}\n" for index in range(600)))
        self.assertEqual(len(self.list_ids()), 600)


class ShellTest(DriverTestCase):
    def test_stores_what_psql_stores(self) -> None:
        copy = "COPY feeder FROM STDIN CSV"
        insert = "INSERT INTO feeder VALUES (0, 1, 0, '{}');"
        for arguments, data, expected in [
            (["-c", insert.format("a\r\nb\rc")], b"", ["a\r\nb\rc"]),
            ([], copy.encode() + b';\r\n0,1,0,"a\r\nb"\r\n\\.\r\n', ["a\r\nb"]),
            (["-c", insert.format("a") + insert.format("b")], b"", []),
            (["-c", copy, "-c", copy], b"0,1,0,a\n\\.\n0,2,0,b\n\\.\n", ["a", "b"]),
        ]:
            with self.subTest(arguments):
                command = [EXECUTABLE, "sql", "-C", self.cluster_file, *arguments]
                result = subprocess.run(
                    command, input=data, capture_output=True, timeout=TIMEOUT_SECONDS, check=False
                )
                rows = self.connection.execute("DELETE FROM feeder RETURNING note").fetchall()
                self.assertEqual([row[0] for row in rows], expected)
                self.assertEqual(result.returncode, 0 if expected else 1)


class ArrayParameterTest(DriverTestCase):
    def test_array_has_its_declared_type(self) -> None:
        for placeholder in ("%t", "%b"):
            query = f"SELECT max(mw) FROM unnest({placeholder}) AS mw"
            self.assertEqual(self.fetch_value(query, [10.5, 9.5, 100.0]), 100.0)
            self.assertEqual(self.fetch_value(query, [10, 9, 100]), 100)
        self.assertEqual(self.fetch_value("SELECT %s || %s", [1], [2]), "{1,2}")
        self.assertEqual(self.fetch_value("SELECT 2.5 = ANY (%s)", [Decimal("2.5")]), True)

    def test_times_in_an_array_are_in_the_zone_of_the_session(self) -> None:
        self.connection.execute("SET timezone = 'Europe/Berlin'")
        query = "SELECT timestamptz '2025-03-04 09:00Z' = ANY ({})"
        local_times = [None, datetime(2025, 3, 4, 10)]
        for array, *parameters in (
            ("%t", local_times),
            ("%b", local_times),
            ("%s", ["2025-03-04 10:00"]),
            ("%s", '{"2025-03-04 08:00-01"}'),
            ("'{NULL, 2025-03-04 10:00}'",),
            ("""'{"2025-03-04 10:00"}'::timestamptz[]""",),
        ):
            self.assertEqual(self.fetch_value(query.format(array), *parameters), True, array)
        for statement in (
            "SELECT ARRAY[note]::timestamptz[] FROM feeder",
            "CREATE PROCEDURE f(OUT t timestamptz[]) LANGUAGE plpgsql AS "
            "$$ BEGIN t := '{2025-03-04 10:00}'; END $$",
        ):
            with self.assertRaisesRegex(psycopg.DataError, "in UTC"):
                self.connection.execute(statement)

    def test_asyncpg_passes_a_list_of_each_type(self) -> None:
        values = {
            "boolean": True,
            "smallint": 1,
            "integer": 2,
            "bigint": 2**60,
            "float8": 0.5,
            "text": 'a "b"',
            "timestamptz": datetime(2025, 3, 4, tzinfo=UTC),
            "interval": timedelta(seconds=3),
        }

        async def pass_lists() -> None:
            address = f"postgresql://admin:{self.password}@127.0.0.1:{self.port}/firmdb"
            connection = await asyncpg.connect(address)
            for name, value in values.items():
                rows = await connection.fetch(f"SELECT unnest($1::{name}[])", [value, None])
                self.assertEqual([row[0] for row in rows], [value, None])
            await connection.close()

        asyncio.run(pass_lists())


class ExplainTest(DriverTestCase):
    def test_explain_in_a_block_takes_no_lock(self) -> None:
        self.connection.execute("INSERT INTO feeder (site, id) VALUES (0, 1)")
        with psycopg.connect(self.format_connection_string()) as block:
            block.execute("UPDATE feeder SET note = note || 'a' WHERE site = 0 AND id = 1")
            block.execute("INSERT INTO feeder (site, id) VALUES (0, 2)")
            locks = "SELECT count(*) FROM firmdb_locks"
            lock_count = self.fetch_value(locks)
            rows = block.execute("EXPLAIN DELETE FROM feeder WHERE load_kw > 50").fetchall()
            self.assertEqual(rows[0][1], "read")
            self.assertEqual(self.fetch_value(locks), lock_count)
        self.assertEqual(self.list_ids(), [1, 2])
