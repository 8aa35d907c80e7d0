"""A backup has each transaction wholly or not at all.

Needs strace, which makes the first sync of the backup file take 300 ms.
Trigger:  the leadership of site 1 moves as a backup starts, so the backup's timestamp is up to 100 ms ahead
          of site 0. In that time a client creates a table, and one transaction moves a unit into it.
          A brief cut keeps heartbeats from advancing site 0's clock; without it, the window is at most 20 ms.
Expected: the backup fails, or its tables hold 100 units in all.
Got:      it has the debit from the old table, but not the new table.
Control:  the leadership stays.
"""

import contextlib
import shutil
import subprocess
import threading
import time

from harness import Case, expect_equal, run_case

TABLE = "CREATE TABLE {} (site int PRIMARY KEY, units int) WITH (site_column = site)"
SETTINGS = "prefault_heap_bytes = 4096\npreallocated_log_bytes = 4096\n"
ROUND_COUNT = 15


def check_backups(case: Case) -> str:
    source = case.start_cluster(site_count=2)
    client = source.connect_client()
    client.apply_definitions(TABLE.format("account"))
    client.execute_sql("INSERT INTO account VALUES (0, 100)", timeout=5)
    stop = threading.Event()

    def write_site_1() -> None:
        writer = source.connect_client(1)
        while not stop.wait(0.005):
            with contextlib.suppress(case.firmdb.Error):
                writer.execute_sql("INSERT INTO account VALUES (1, 0) ON CONFLICT (site) DO UPDATE SET units = 0")

    def move_leadership() -> None:
        while not case.is_control and not stop.is_set():
            source.run_command("transfer-leadership", "--site", "1")

    threads = [threading.Thread(target=function, daemon=True) for function in (write_site_1, move_leadership)]
    for thread in threads:
        thread.start()
    backup_files = []
    for index in range(ROUND_COUNT):
        source.cut_links(source.get_site_nodes(1), source.get_site_nodes(0), is_one_way=True)
        backup_file = case.root / f"{index}.backup"
        backup = subprocess.Popen(
            [
                "strace",
                "-f",
                "--seccomp-bpf",
                "-o",
                "/dev/null",
                "-e",
                "trace=fsync",
                "-e",
                "inject=fsync:delay_enter=300ms:when=1",
                case.build / "bin/firmdb",
                "backup",
                backup_file,
                "--cluster",
                source.file,
            ],
            stdout=subprocess.DEVNULL,
        )
        while backup.poll() is None and not any(case.root.glob(f"{backup_file.name}*")):
            time.sleep(0.001)
        definition = threading.Thread(target=client.apply_definitions, args=[TABLE.format(f"reserve_{index}")])
        definition.start()
        for _ in range(2000):
            with contextlib.suppress(case.firmdb.InvalidRequestError):
                client.execute_sql(
                    "DO $$ BEGIN UPDATE account SET units = units - 1 WHERE site = 0; "
                    f"INSERT INTO reserve_{index} VALUES (0, 1); END $$",
                    timeout=5,
                )
                break
            time.sleep(0.001)
        source.repair_links()
        definition.join()
        if backup.wait(30) == 0:
            backup_files.append(backup_file)
    stop.set()
    for thread in threads:
        thread.join()
    source.close()

    for backup_file in backup_files:
        target = case.start_cluster(site_count=2, replica_count=1, settings=SETTINGS)
        target.run_command("restore", str(backup_file)).check_returncode()
        total = 0
        with target.connect_client() as client:
            for table in ["account"] + [f"reserve_{index}" for index in range(ROUND_COUNT)]:
                try:
                    total += sum(row[0] for row in client.execute_sql(f"SELECT units FROM {table}", timeout=5).rows)
                except case.firmdb.InvalidRequestError:
                    break
        expect_equal(f"units in {backup_file.name}", total, 100)
        target.close()
        shutil.rmtree(target.root)
    return f"{len(backup_files)} backups have whole transactions"


run_case(check_backups)
