"""A role keeps the `max_criticality` that it was given.

Trigger:  a password change repeats the role's attributes, as provisioning tools and pg_dumpall do:
          `ALTER ROLE relay NOSUPERUSER PASSWORD '...'`. The role never was a superuser.
Expected: as in PostgreSQL, its settings stay.
Got:      `max_criticality` silently returns to 0, and its critical transactions are denied.
Control:  the statement has only the password.
"""

from harness import Case, PromiseBroken, run_case


def check_role(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cluster.run_command("credentials", "issue", "--role", "relay").check_returncode()
    client = cluster.connect_client()
    client.apply_definitions("CREATE ROLE relay; ALTER ROLE relay SET max_criticality = 15")
    relay = cluster.connect_client(role="relay")
    relay.execute_sql("SELECT 1", criticality=15)
    attribute = "" if case.is_control else "NOSUPERUSER"
    client.apply_definitions(f"ALTER ROLE relay {attribute} PASSWORD 'next'")
    try:
        relay.execute_sql("SELECT 1", criticality=15)
    except case.firmdb.PermissionDeniedError as error:
        raise PromiseBroken(str(error)) from error


run_case(check_role)
