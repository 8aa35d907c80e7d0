"""Rate limits and packet filters on the loopback device of a case's network namespace."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

from harness import Cluster


def limit_links(
    cluster: Cluster,
    source_sites: Iterable[int],
    destination_site: int,
    rate: str,
    burst: str = "32k",
    queue_limit: str = "64k",
) -> None:
    """Gives each source site its own link to `destination_site`. `rate`, `burst` and `queue_limit` have tc's units."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for number, site in enumerate(source_sites, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {rate} burst {burst} cburst {burst} quantum 1500",
            f"qdisc add dev lo parent 1:{number} bfifo limit {queue_limit}",
        ]
        commands += [
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {cluster.get_port(source)} 0xffff "
            f"match ip dport {cluster.get_port(destination)} 0xffff flowid 1:{number}"
            for source in cluster.get_site_nodes(site)
            for destination in cluster.get_site_nodes(destination_site)
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def list_udp_ports() -> set[int]:
    tables = [Path("/proc/thread-self/net", name) for name in ("udp", "udp6")]
    return {
        int(line.split()[1].split(":")[1], 16)
        for table in tables
        if table.exists()
        for line in table.read_text().splitlines()[1:]
    }


def apply_filter(rules: str) -> None:
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""
        add table inet cuts
        add chain inet cuts input {{ type filter hook input priority 0; }}
        flush chain inet cuts input
        {rules}
    """,
    )
