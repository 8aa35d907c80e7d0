"""A crash of a site just as it starts a branch leaves it without a leader, although every log is intact.

Trigger:  a stopped site moves to copies of its directories. Its nodes are killed when the first of them stores the
          new branch in STATUS, and start again on the same directories. The script makes up to 8 attempts.
Expected: the site serves again, as after any other crash.
Got:      one replica has the later generation, so all three stay `recovering` until an operator erases disks.
Control:  the kill comes 2 s later.
"""

import shutil
import time

from harness import Case, PromiseBroken, run_case, wait_until

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"
GENERATION_SHIFT = 20


def check_restart(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, settings=SETTINGS)
    nodes = cluster.nodes
    with cluster.connect_client() as client:
        client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")

    def read_generations() -> list[int]:
        files = [cluster.get_data_directory(node) / "STATUS" for node in nodes]
        return [int(file.read_text().split()[2]) >> GENERATION_SHIFT for file in files]

    for attempt in range(2 if case.is_control else 8):
        assert wait_until(lambda: len(set(read_generations())) == 1, 10)
        cluster.kill_nodes(*nodes)
        for node in nodes:
            directory = cluster.get_data_directory(node)
            shutil.copytree(directory.rename(cluster.root / "old"), directory)
            shutil.rmtree(cluster.root / "old")
        generation = max(read_generations())
        cluster.start_nodes(*nodes)
        end_time = time.monotonic() + 20
        while max(read_generations()) == generation:
            assert time.monotonic() < end_time, "no branch has started"
        time.sleep(2 if case.is_control else 0)
        cluster.kill_nodes(*nodes)
        generations = read_generations()
        cluster.start_nodes(*nodes)
        if not wait_until(lambda: "leader" in cluster.get_roles().values(), 15):
            print(cluster.run_command("status").stdout)
            raise PromiseBroken(f"attempt {attempt}: no leader after 15 s; generations {generations}")
        time.sleep(1)
        for node, role in cluster.get_roles().items():
            if role == "recovering":
                print(f"note: generations {generations}: emptying {node}")
                cluster.kill_nodes(node)
                shutil.rmtree(cluster.get_data_directory(node))
                cluster.start_nodes(node)
        assert cluster.wait_until_healthy(20)
        time.sleep(0.5)


run_case(check_restart)
