"""A table's history through Python, the gateway and psql, at a site with two shards."""

import math
from datetime import UTC, datetime, timedelta

import psycopg
import sqlalchemy as sa
from cluster_test_case import GatewayTestCase, run_program

import firmdb

PERIOD = timedelta(milliseconds=20)
SENSORS = range(4)


class HistoryTest(GatewayTestCase):
    shard_counts = (1, 2, 1)

    def setUp(self) -> None:
        self.client = self.enterContext(firmdb.Client(self.cluster_file))
        self.connection = self.enterContext(
            psycopg.connect(self.format_connection_string(), autocommit=True)
        )
        self.client.apply_definitions(
            """CREATE TABLE pmu (site int, id int, hz float8, at timestamptz,
                PRIMARY KEY (site, id))
            WITH (site_column = site, shard_column = id, shard_range_size = 1, time_column = at,
                  valid_for = '1min', history = '5min')"""
        )
        self.addCleanup(self.client.apply_definitions, "DROP TABLE pmu")
        self.start_time = datetime.now(UTC) - 50 * PERIOD
        self.rows = [
            (1, sensor, 60.0 + frame, self.start_time + frame * PERIOD)
            for sensor in SENSORS
            for frame in range(50)
        ]
        self.client.publish_readings("pmu", self.rows)

    def test_both_interfaces_read_it(self) -> None:
        query = "SELECT * FROM pmu_history WHERE at >= {}"
        rows = self.client.execute_sql(query.format("$1"), [self.start_time]).rows
        self.assertEqual(rows, self.rows)
        rows = self.connection.execute(query.format("%s"), [self.start_time]).fetchall()
        self.assertEqual(rows, self.rows)
        with self.assertRaisesRegex(psycopg.Error, "does not reach back"):
            self.connection.execute(query.format("now() - interval '1h'"))
        self.assertIn("only SELECT", self.run_sql("-c", "COPY pmu_history TO STDOUT").stderr)

    def test_privilege_is_that_of_the_table(self) -> None:
        self.client.apply_definitions("CREATE ROLE analyst LOGIN PASSWORD 'analyst'")
        options = self.format_connection_string("user=analyst password=analyst")
        with psycopg.connect(options, autocommit=True) as connection:
            query = "SELECT count(*) FROM pmu_history"
            with self.assertRaises(psycopg.errors.InsufficientPrivilege):
                connection.execute(query)
            self.client.apply_definitions("GRANT SELECT ON pmu TO analyst")
            self.assertEqual(connection.execute(query).fetchall(), [(len(self.rows),)])

    def test_last_known_is_reported(self) -> None:
        self.client.publish_readings("pmu", [(1, 2, math.nan, datetime.now(UTC))])
        query = "SELECT min(hz) FROM pmu WHERE last_known(at)"
        result = self.client.execute_sql(query)
        self.assertEqual(result.rows, [(109.0,)])
        self.assertEqual(
            [(x.key, x.is_last_known) for x in result.last_known_readings], [((1, 2), True)]
        )
        notices: list[str | None] = []
        self.connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        self.connection.execute(query)
        self.assertRegex(str(notices), r"1 failed sensor.*pmu\(1, 2\)")

    def test_catalogs_list_it_as_a_view(self) -> None:
        address = f"postgresql+psycopg2://admin:{self.password}@127.0.0.1:{self.port}/firmdb"
        engine = sa.create_engine(address)
        self.addCleanup(engine.dispose)
        inspector = sa.inspect(engine)
        self.assertIn("pmu_history", inspector.get_view_names())
        self.assertNotIn("pmu_history", inspector.get_table_names())
        columns = inspector.get_columns("pmu_history")
        self.assertEqual([column["name"] for column in columns], ["site", "id", "hz", "at"])
        script = "\\dv pmu*\n\\d pmu_history\n\\d+ pmu"
        result = run_program("psql", "-X", "-A", self.format_connection_string(), stdin=script)
        for expected in ("pmu_history|view", 'View "public.pmu_history"', "history 00:05:00"):
            self.assertIn(expected, self.get_output(result))
