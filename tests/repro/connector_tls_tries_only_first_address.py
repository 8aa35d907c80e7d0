"""docs/connectors.md: the connector tries each address of `host`, and TLS verifies the broker's name.

Trigger:  the name has an IPv6 address and two IPv4 addresses, and a TLS broker listens on the last.
Expected: the connector connects, with a certificate that has only the name.
Got:      it tries the first address forever.
Control:  the name has only the broker's address.
"""

import subprocess

from checkers import connector_support as support
from harness import Case, PromiseBroken, replace_system_file, run_case, wait_until

TLS_PORT = 8883


def check_tls_connection(case: Case) -> None:
    addresses = ["127.0.0.3"] if case.is_control else ["::1", "127.0.0.1", "127.0.0.3"]
    (case.root / "hosts").write_text("".join(f"{address} localhost\n" for address in addresses))
    replace_system_file("/etc/hosts", case.root / "hosts")
    pem_file = case.root / "broker.pem"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=localhost -addext subjectAltName=DNS:localhost"
    subprocess.run([*request.split(), "-keyout", pem_file, "-out", pem_file], check=True, capture_output=True)
    support.start_broker(case, settings=f"listener {TLS_PORT} 127.0.0.3\ncertfile {pem_file}\nkeyfile {pem_file}\n")
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cluster.connect_client().apply_definitions(support.COMMAND_TABLE)
    mapping = support.COMMAND_MAPPING.replace('"127.0.0.1"', f'"localhost"\nca_file = "{pem_file}"')
    connector = support.Connector(cluster, "mqtt", mapping)
    connector.start_process()
    if not wait_until(lambda: "commands: connected" in connector.read_log(), 20):
        raise PromiseBroken(f"the connector did not connect; the log is {connector.read_log()!r}")


run_case(check_tls_connection)
