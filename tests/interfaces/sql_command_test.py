"""`firmdb sql` and `firmdb explain` against a real cluster."""

import time

from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, ClusterTestCase, run_program


class SqlCommandTest(ClusterTestCase):
    def copy_feeders(self, text: str, prefix: str = "") -> str:
        """Return the error output of loading `text`."""
        path = self.write_file("feeder list.csv", text)
        return self.run_sql(stdin=f"{prefix}\n\\copy feeder from '{path}' csv header\n").stderr

    def count_feeders(self, first_id: int, last_id: int) -> int:
        query = f"SELECT count(*) FROM feeder WHERE id BETWEEN {first_id} AND {last_id}"
        return int(self.query_csv(query)[0])

    def test_script_with_byte_order_mark_and_crlf(self) -> None:
        script = (
            "\ufeff-- setup\ninsert into FEEDER values (1, 1, 5, 'a;b');\n\nBEGIN;\n"
            "SET LOCAL deadline = '20s';\nSET LOCAL criticality = 1;\n"
            "UPDATE feeder SET load_kw = 7 WHERE site = 1 AND id = 1;\nCOMMIT;\nSHOW criticality"
        )
        path = self.write_file("windows.sql", script.replace("\n", "\r\n"))
        self.assertEqual(self.get_output(self.run_sql("--csv", "-f", path)), "criticality\n0\n")
        self.assertEqual(self.query_csv("SELECT * FROM feeder WHERE id = 1"), ["1,1,7,a;b"])

    def test_consecutive_definitions_are_atomic_and_error_names_line(self) -> None:
        table = "CREATE TABLE {} (site {} PRIMARY KEY) WITH (site_column = site);\n"
        script = "SELECT 1;\n" + table.format("good", "integer") + table.format("bad", "intger")
        result = self.run_sql("-f", self.write_file("schema.sql", script))
        self.assertEqual(result.returncode, 1)
        self.assertRegex(result.stderr, r"schema.sql:3: ERROR.*\nLINE 3: CREATE TABLE bad")
        self.assertNotIn("good", self.get_output(self.run_sql("-c", "\\d")))

    def test_explain_names_the_cause_of_a_read(self) -> None:
        rows = self.query_csv("EXPLAIN UPDATE feeder SET load_kw = 0 WHERE site = 1 AND id > 900")
        self.assertIn(",read,1,at site 1: WHERE does not give the whole primary key", rows[0])

    def test_block_without_commit_is_an_error(self) -> None:
        result = self.run_sql("-c", "BEGIN; INSERT INTO feeder VALUES (0, 2, 1, NULL)")
        self.assertEqual(result.returncode, 1)
        self.assertEqual(self.count_feeders(2, 2), 0)

    def test_inline_copy_data_keeps_later_line_numbers(self) -> None:
        script = "COPY feeder (id, site) FROM stdin;\n3\t0\n4\t2\n\\.\nSELECT missing;\n"
        self.assertIn("stdin:5: ERROR", self.run_sql(stdin=script).stderr)
        self.assertEqual(self.count_feeders(3, 4), 2)

    def test_copy_round_trip(self) -> None:
        rows = [f'{index % 3},{index},{index},"a,""b"""' for index in range(10_000, 13_000)]
        self.assertEqual(self.copy_feeders("\ufeffSite,ID,kW,note\r\n" + "\r\n".join(rows)), "")
        exported = self.get_output(self.run_sql("-c", "COPY feeder TO STDOUT (FORMAT csv)"))
        self.assertLessEqual(set(rows), set(exported.splitlines()))

    def test_invalid_copy_input_loads_nothing(self) -> None:
        valid = "site,id,load_kw,note\n" + "".join(f"0,{key},1,\n" for key in range(1000, 2000))
        for line in ("0,2000,x,", "0,2000,-1,", "7,2000,1,", "0;2000;1;", "0,,1,"):
            with self.subTest(line):
                self.assertIn("COPY line 1002:", self.copy_feeders(valid + line))
        self.assertIn("file's order", self.copy_feeders(valid.replace("site,id", "id,site")))
        self.assertEqual(self.count_feeders(1000, 2000), 0)

    def test_duplicate_key_in_copy_reports_what_was_committed(self) -> None:
        self.get_output(self.run_sql("-c", "INSERT INTO feeder VALUES (0, 3599, 1, NULL)"))
        text = "site,id,load_kw,note\n" + "".join(f"0,{key},1,\n" for key in range(3000, 3600))
        self.assertIn("23505", self.copy_feeders(text, "BEGIN;"))
        self.assertEqual(self.count_feeders(3000, 3598), 0)
        error = self.copy_feeders(text)
        self.assertIn(f"COPY committed {self.count_feeders(3000, 3598)} rows", error)

    def test_inserted_reading_fires_rule_that_explain_shows(self) -> None:
        self.get_output(self.run_sql("-c", "INSERT INTO flow VALUES (2, 9, 1200, now())"))
        query = "SELECT id FROM firmdb_transactions WHERE site = 2 AND rule_name = 'overload'"
        end_time = time.monotonic() + TIMEOUT_SECONDS
        while not (ids := self.query_csv(query + " AND status = 'committed'")):
            self.assertLess(time.monotonic(), end_time)
        text = self.get_output(run_program(EXECUTABLE, "explain", "-C", self.cluster_file, ids[0]))
        for expected in ("committed", "add_load(2, 9, 1)", "overload", "flow(2, 9)", "12: the"):
            self.assertIn(expected, text)
