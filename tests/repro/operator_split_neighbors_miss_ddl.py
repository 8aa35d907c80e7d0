"""Acknowledged DDL, REVOKE and disarm_rule reach every running, connected site.

Trigger:  a valid cluster file whose neighbor graph has two components: two regions of three sites
          that each list their two nearest sites. With `derived`, there is no `neighbors` key: two
          regions of 13 sites have `rtt_ms`, as docs/installation.md advises. There is no fault.
Expected: the file is rejected, or the changes reach the second region.
Got:      they do not until a transaction crosses the regions. A disarmed and then dropped rule
          keeps tripping, a revoked role keeps writing, and `firmdb status` has no warning.
Control:  one site lists a neighbor in the other region; with `derived`, regions have 12 sites.
"""

import time
from datetime import UTC, datetime

from harness import Case, Cluster, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = at, valid_for = '5s');
CREATE TABLE trip (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(s int, i int) LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO trip VALUES (s, i); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
    DO ALSO SELECT trigger_transaction(open_breaker(NEW.site, NEW.id), deadline => '2s');
CREATE ROLE contractor; GRANT INSERT ON trip TO contractor;
"""


def create_regions(case: Case, size: int, is_derived: bool) -> Cluster:
    cluster = case.create_cluster(
        site_count=2 * size, replica_count=1, settings="preallocated_log_bytes = 4096\nprefault_heap_bytes = 4096\n"
    )
    parts = cluster.file.read_text().split("[[sites]]\n")
    for site in range(2 * size):
        region = [other for other in range(2 * size) if other // size == site // size]
        neighbors = [other for other in region if other != site]
        neighbors += [size] if case.is_control and site == 0 else []
        round_trips = [2 if other in region else 30 for other in range(2 * size)]
        line = f"rtt_ms = {round_trips}" if is_derived else f"neighbors = {neighbors}"
        parts[site + 1] = f"{line}\n{parts[site + 1]}"
    cluster.file.write_text("[[sites]]\n".join(parts))
    return cluster


def check_propagation(case: Case) -> None:
    is_derived = "derived" in case.arguments
    size = (12 if case.is_control else 13) if is_derived else 3
    cluster = create_regions(case, size, is_derived)
    cluster.run_command("credentials", "issue", "--role", "contractor").check_returncode()
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    remote_site = 2 * size - 1
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    # This query makes every site a contact of site 0 for 60 s, which delivers the schema.
    client.execute_sql("SELECT count(*) FROM trip", timeout=5)
    time.sleep(70)

    client.execute_sql("CALL disarm_rule('overload')")
    client.apply_definitions("DROP RULE overload ON flow; DROP ROLE contractor")
    time.sleep(10)
    status = cluster.run_command("status")
    print(status.stdout)
    remote = cluster.connect_client(remote_site)
    remote.publish_readings("flow", [(remote_site, 1, 1000.0, datetime.now(UTC))])
    try:
        with cluster.connect_client(remote_site, role="contractor") as contractor:
            contractor.execute_sql(f"INSERT INTO trip VALUES ({remote_site}, 2)")
    except case.firmdb.PermissionDeniedError:
        pass
    time.sleep(2)
    expect_equal(
        f"rows by the dropped rule (1) and role (2); status exit code {status.returncode}",
        remote.execute_sql(f"SELECT id FROM trip WHERE site = {remote_site}").rows,
        [],
    )


run_case(check_propagation)
