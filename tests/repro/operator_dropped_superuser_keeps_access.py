"""Dropping a role makes its leaked key useless, and only an administrator may act as another role.

Trigger:  the holder of a SUPERUSER role's key runs `firmdb gateway --role` with it, and logs in to that
          gateway as admin. The administrator drops the role. Three rounds, each with a new role.
Expected: a statement that is sent after DROP ROLE was acknowledged is refused.
Got:      it commits. A node checks the certificate's role only when the client sends its next Hello, which
          the library does every 50 ms, so the revocation depends on the key holder's cooperation.
Control:  the holder connects as the role itself.
"""

import contextlib
import shutil

import psycopg
from harness import Case, expect_equal, run_case


def check_revocation(case: Case) -> str:
    cluster = case.start_cluster(site_count=1)
    root = cluster.root
    administrator = cluster.connect_client()
    administrator.apply_definitions("CREATE TABLE breaker (site int PRIMARY KEY, state text) WITH (site_column = site)")
    administrator.execute_sql("INSERT INTO breaker VALUES (0, 'closed')", timeout=5)
    for role in ("contractor_1", "contractor_2", "contractor_3"):
        cluster.root, cluster.file = root, root / "cluster.toml"
        administrator.apply_definitions(f"CREATE ROLE {role} SUPERUSER")
        cluster.run_command("credentials", "issue", "--role", role).check_returncode()
        cluster.root, cluster.file = case.root / role, case.root / role / "cluster.toml"
        (cluster.root / "credentials").mkdir(parents=True)
        for name in ("cluster.toml", "credentials/ca.crt", f"credentials/role-{role}.pem"):
            shutil.copy(root / name, cluster.root / name)
        if case.is_control:
            execute = cluster.connect_client(role=role).execute_sql
        else:
            execute = psycopg.connect(cluster.start_gateway("--role", role), autocommit=True).execute
        execute("SELECT * FROM breaker")

        administrator.apply_definitions(f"DROP ROLE {role}")
        with contextlib.suppress(psycopg.Error, case.firmdb.Error):
            execute("UPDATE breaker SET state = 'open' WHERE site = 0")
        expect_equal(
            "the row after the dropped role's update", list(administrator.scan_table("breaker")), [(0, "closed")]
        )
        if not case.is_control:
            cluster.gateway.kill()
            cluster.gateway.wait()
    return "the key is useless"


run_case(check_revocation)
