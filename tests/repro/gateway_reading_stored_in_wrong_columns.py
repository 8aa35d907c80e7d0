"""INSERT and COPY store each value in the column that the statement names.

Trigger: a reading table is replaced by one with another column order. After that DDL has returned, a feed on
another connection sends INSERT with a column list. Second path: the DDL runs while a COPY with a column list is
sending its input.
Expected: mw = 900 and hz = 50, or an error.
Got: success, with mw = 50 and hz = 900. The over-frequency rule fires and commits.
The control replaces the table with the same column order.
"""

import datetime
import time

import harness
import psycopg

SCHEMA = """
CREATE TABLE trip (site int, id int, hz float8, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE record_trip(s int, i int, f float8) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO trip VALUES (s, i, f) ON CONFLICT DO NOTHING; END $$"""
REPLACE_TABLE = """
DROP TABLE IF EXISTS flow;
CREATE TABLE flow (site int, id int, at timestamptz, {}, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = at, valid_for = '50 s');
CREATE RULE over_frequency AS ON UPDATE TO flow WHERE NEW.hz > 51
    DO ALSO SELECT trigger_transaction(record_trip(NEW.site, NEW.id, NEW.hz))"""
OLD_COLUMNS, NEW_COLUMNS = "mw float8, hz float8", "hz float8, mw float8"
INSERT = "INSERT INTO flow (site, id, at, mw, hz) VALUES (1, {}, now(), 900, 50)"


def check_columns(case):
    dsn = case.start_cluster().start_gateway()
    owner = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    feed = psycopg.connect(dsn, dbname="site1", autocommit=True, prepare_threshold=None)
    owner.execute(SCHEMA)

    def replace_table():
        owner.execute(REPLACE_TABLE.format(OLD_COLUMNS if case.is_control else NEW_COLUMNS))

    def send_insert(sensor):
        replace_table()
        feed.execute(INSERT.format(sensor))

    def send_copy(sensor):
        with feed.cursor().copy("COPY flow (site, id, at, mw, hz) FROM STDIN") as copy:
            replace_table()
            time.sleep(0.5)
            copy.write_row((1, sensor, datetime.datetime.now(datetime.UTC), 900, 50))

    wrong_rows = []
    for sensor, send in enumerate([send_insert] * 5 + [send_copy], 1):
        owner.execute(REPLACE_TABLE.format(OLD_COLUMNS))
        time.sleep(0.3 + sensor / 100)
        feed.execute(INSERT.format(0))
        try:
            send(sensor)
        except psycopg.Error as error:
            print(f"{send.__name__} failed with {error.sqlstate}")
        time.sleep(0.2)
        wrong_rows += [(send.__name__, *row) for row in owner.execute("SELECT mw, hz FROM flow") if row != (900, 50)]
    trip_count = owner.execute("SELECT count(*) FROM trip").fetchone()[0]
    harness.expect_equal("wrong (path, mw, hz) rows and false trips", (wrong_rows, trip_count), ([], 0))


harness.run_case(check_columns)
