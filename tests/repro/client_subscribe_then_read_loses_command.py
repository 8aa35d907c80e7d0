"""A subscriber that follows the manual ("subscribes without a number and then reads the present rows") loses a command.

Its home is site 0 and it follows site 1. For a moment after site 1 has changed its leader, commits there have
timestamps
ahead of site 0's clock. Such a commit precedes the subscription's start and follows the snapshot of the later read, so
it is
in neither, and no gap is reported. Argument `scan` reads with `scan_table`. `--control` leaves the leader changes out.
"""

import time

from harness import Case, PromiseBroken, run_case

HANDOVER_COUNT = 20
SETTINGS = "[replication]\nmin_election_timeout_ms = 100\nmax_election_timeout_ms = 200\n"


def check_initial_read(case: Case) -> str:
    cluster = case.start_cluster(settings=SETTINGS)
    subscriber, writer = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    command_id = 0

    def write_command() -> int:
        nonlocal command_id
        command_id += 1
        writer.execute_sql("INSERT INTO command VALUES (1, $1)", [command_id])
        return command_id

    def read_present_rows() -> list[tuple[int, int]]:
        if "scan" in case.arguments:
            return list(subscriber.scan_table("command"))
        return subscriber.execute_sql("SELECT site, id FROM command WHERE site = 1").rows

    for handover_index in range(HANDOVER_COUNT):
        if not case.is_control:
            cluster.spawn_command("transfer", "transfer-leadership", "--site", "1")
        end_time = time.monotonic() + 0.7
        while time.monotonic() < end_time:
            confirmed_id = write_command()
            with subscriber.follow_changes(site=1, raise_on_silence=False) as changes:
                known_ids = {row[1] for row in read_present_rows()}
                if confirmed_id in known_ids:
                    continue
                time.sleep(1)
                last_id = write_command()
                while last_id not in known_ids:
                    known_ids.add(changes.read_record(5).row[1])
                if confirmed_id not in known_ids:
                    raise PromiseBroken(
                        f"handover {handover_index + 1}: command {confirmed_id} preceded the subscription, "
                        "but is neither in the rows read after it nor in the stream, "
                        f"which delivered {last_id} without a gap"
                    )
    return f"each of {command_id} commands was in the rows or in the stream"


if __name__ == "__main__":
    run_case(check_initial_read)
