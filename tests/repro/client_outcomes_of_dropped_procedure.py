"""A stream delivers no record that the role may not read.

Trigger: a procedure is dropped, and a role later gets EXECUTE on a new one of the same name.
Expected: the role sees no outcome of the old procedure, on which it never had a privilege.
Got: it reads them, with their arguments. Access to an outcome is checked by the procedure's name.
Control: the new procedure has another name.
"""

from harness import expect_equal, run_case


def check_access(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions("""
        CREATE TABLE relay (site int, code text, PRIMARY KEY (site, code)) WITH (site_column = site);
        CREATE PROCEDURE configure(new_code text) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO relay VALUES (0,
    new_code); END $$;""")
    client.call_procedure("configure", ["access code 4711"])
    client.apply_definitions("DROP PROCEDURE configure")
    name = "configure_view" if case.is_control else "configure"
    client.apply_definitions(f"""CREATE PROCEDURE {name}() LANGUAGE plpgsql AS $$ BEGIN PERFORM 1; END $$;
                                 CREATE ROLE guest; GRANT EXECUTE ON PROCEDURE {name} TO guest;""")
    cluster.run_command("credentials", "issue", "--role", "guest").check_returncode()
    outcome = (
        cluster.connect_client(role="guest").follow_outcomes(start_sequence=0, raise_on_silence=False).read_record(2)
    )
    expect_equal("arguments that the role can read", outcome and outcome.arguments, None)


run_case(check_access)
