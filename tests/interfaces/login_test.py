"""Logins and open sessions of the gateway after a password or a role has been withdrawn."""

import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, GatewayTestCase, run_program


class LoginTestCase(GatewayTestCase):
    def connect(self, overrides: str = "") -> psycopg.Connection:
        text = self.format_connection_string(overrides)
        return self.enterContext(psycopg.connect(text, autocommit=True))

    def assert_login_fails(self, overrides: str = "", cause: str = "authentication failed") -> None:
        with self.assertRaisesRegex(psycopg.OperationalError, cause):
            self.connect(overrides)

    def find_node_process(self, site: int) -> int:
        pattern = f"{self.cluster_file} --node {site}.0"
        return int(self.get_output(run_program("pgrep", "-f", pattern)))


class SessionLimitTest(LoginTestCase):
    def test_login_displaces_only_dropped_roles(self) -> None:
        admin = self.connect()
        for role, criticality in [("leaked", 15), ("report", 0), ("dispatcher", 15)]:
            admin.execute(f"CREATE ROLE {role} PASSWORD 'secret'")
            admin.execute(f"ALTER ROLE {role} SET max_criticality = {criticality}")
        port = self.start_gateway("--max-connections=3")

        def log_in(role: str) -> psycopg.Connection:
            return self.connect(f"port={port} user={role} password=secret")

        def assert_closed(session: psycopg.Connection) -> None:
            self.assertRaises(psycopg.OperationalError, session.execute, "SHOW criticality")

        leaked, *reports = log_in("leaked"), log_in("report"), log_in("report")
        self.assertRaisesRegex(psycopg.OperationalError, "max-connections", log_in, "dispatcher")
        admin.execute("DROP ROLE leaked")
        log_in("dispatcher")
        assert_closed(leaked)
        # A feed's role has the default max_criticality too.
        self.assertRaisesRegex(psycopg.OperationalError, "max-connections", log_in, "dispatcher")
        for report in reports:
            report.execute("SHOW criticality")


class AddedSiteTest(LoginTestCase):
    def test_new_session_uses_a_site_that_an_open_one_lacks(self) -> None:
        text = self.cluster_file.read_text()
        old_text = text[: text.rindex("[[sites]]")] + text[text.index("[process]") :]
        gateway_file = self.write_file("gateway.toml", old_text)
        command = [EXECUTABLE, "gateway", "--port=0", "--cluster", gateway_file]
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.terminate)
        port = re.match(r"Listening on port (\d+)", process.stdout.readline())[1]
        old_session = self.connect(f"port={port}")
        gateway_file.write_text(text)
        self.connect(f"port={port}").execute(
            "INSERT INTO flow VALUES (2, 1, 5, now() - interval '1s')"
        )
        self.assertEqual(self.query_csv("SELECT mw FROM flow WHERE site = 2"), ["5"])
        old_session.execute("SELECT 1")


class SessionTest(LoginTestCase):
    def test_session_does_not_become_a_later_role_of_its_name(self) -> None:
        admin = self.connect()
        admin.execute("CREATE ROLE clerk PASSWORD 'leaked'")
        old_session = self.connect("user=clerk password=leaked")
        admin.execute("DROP ROLE clerk")
        admin.execute("CREATE ROLE clerk PASSWORD 'fresh'; GRANT ALL ON feeder TO clerk")
        self.connect("user=clerk password=fresh").execute("SELECT * FROM feeder")
        with self.assertRaises(psycopg.errors.InsufficientPrivilege):
            old_session.execute("SELECT * FROM feeder")

    def test_dropped_superuser_cannot_act_as_another_role(self) -> None:
        admin = self.connect()
        for index in range(5):
            role = f"contractor_{index}"
            admin.execute(f"CREATE ROLE {role} SUPERUSER")
            command = ["credentials", "issue", "--role", role, "-C", self.cluster_file]
            self.get_output(run_program(EXECUTABLE, *command))
            session = self.connect(f"port={self.start_gateway('--role', role)}")
            session.execute("SET deadline = '1s'")
            session.execute("UPDATE feeder SET note = 'allowed' WHERE site = 0")
            admin.execute(f"DROP ROLE {role}")
            with self.assertRaises(psycopg.Error):
                session.execute("INSERT INTO feeder VALUES (0, 77)")
        self.assertEqual(self.query_csv("SELECT id FROM feeder"), [])

    def test_login_does_not_need_the_default_site(self) -> None:
        self.connect("dbname=site1").execute("SELECT * FROM feeder WHERE site = 1")
        process_id = self.find_node_process(0)
        os.kill(process_id, signal.SIGSTOP)
        self.addCleanup(os.kill, process_id, signal.SIGCONT)
        self.assertEqual(self.connect("dbname=site1").execute("SELECT 1").fetchall(), [(1,)])

    def list_login_errors(self, paused_site: int, home_site: int) -> list[str]:
        process_id = self.find_node_process(paused_site)
        os.kill(process_id, signal.SIGSTOP)
        self.addCleanup(os.kill, process_id, signal.SIGCONT)
        text = self.format_connection_string(f"dbname=site{home_site} sslmode=disable")
        with ThreadPoolExecutor(60) as pool:
            logins = []
            for _ in range(60):
                logins.append(pool.submit(lambda: psycopg.connect(text).close()))
                time.sleep(0.05)
        return [str(login.exception()) for login in logins if login.exception()]

    def test_logins_to_a_silent_site_do_not_accumulate(self) -> None:
        self.assertIn("earlier logins", "".join(self.list_login_errors(2, 2)))

    def test_waiting_for_site_0_does_not_count_against_the_home(self) -> None:
        self.assertEqual(self.list_login_errors(0, 1), [])


class InitialPasswordTest(LoginTestCase):
    def test_removing_the_password_does_not_restore_the_initial_one(self) -> None:
        admin = self.connect()
        admin.execute("ALTER ROLE admin SET max_criticality = 9")
        admin.execute("CREATE ROLE unrelated")
        self.connect()
        for value in ("NULL", "'replacement'", "''"):
            admin.execute(f"ALTER ROLE admin PASSWORD {value}")
            self.assert_login_fails()
        self.assert_login_fails("password=replacement")


class OutdatedSiteTest(LoginTestCase):
    def test_site_that_missed_the_change_does_not_accept_the_old_password(self) -> None:
        admin = self.connect()
        admin.execute("CREATE ROLE clerk PASSWORD 'old'")
        self.connect("user=clerk password=old dbname=site2")
        # The other nodes refuse site 2 once their file has another address for it.
        text = self.cluster_file.read_text()
        complete_file = self.write_file("complete.toml", text)
        self.cluster_file.write_text(text.replace(":7402", ":7499"))
        pattern = r"Listening on port (\d+)"
        command = [EXECUTABLE, "gateway", "--port", "0", "--cluster", complete_file]
        gateway = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(gateway.terminate)
        port = re.match(pattern, gateway.stdout.readline())[1]
        time.sleep(2)
        admin.execute("ALTER ROLE clerk PASSWORD 'new'")
        self.assert_login_fails(f"port={port} user=clerk password=old dbname=site2")


class EmptySiteTest(LoginTestCase):
    def test_site_without_its_data_does_not_accept_the_initial_password(self) -> None:
        self.connect().execute("ALTER ROLE admin PASSWORD 'replacement'")
        node_id = self.find_node_process(2)
        supervisor_id = int(subprocess.check_output(["ps", "-o", "ppid=", "-p", str(node_id)]))
        os.kill(supervisor_id, signal.SIGSTOP)
        try:
            os.kill(node_id, signal.SIGKILL)
            (self.directory / "data/node-2.0").rename(self.directory / "lost")
        finally:
            os.kill(supervisor_id, signal.SIGCONT)
        end_time = time.monotonic() + TIMEOUT_SECONDS
        while "site recover" not in self.run_sql("--site=2", "-c", "TABLE feeder").stderr:
            self.assertLess(time.monotonic(), end_time)
        port = self.start_gateway("--site", "2")
        self.assert_login_fails(f"port={port} dbname=site0")
        self.assert_login_fails(f"port={port} dbname=site2", "site 2 has started on empty disks")
