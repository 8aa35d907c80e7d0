"""A sole replica with a corrupt log refuses to start. Only the very last frame may pass as a torn write.

Trigger: with the node stopped, one 512-byte sector reads as zeros: the first of the newest log segment.
Variants: `--missing-segments` removes every segment beside a checkpoint; `--truncated-segment` cuts the newest in
the middle.
Expected: the node refuses to start, or has every acknowledged row.
Got: it starts without a warning and serves without up to 4 MiB of acknowledged commits. It takes the segment for a
spare, and then overwrites its intact frames.
Control: the same sector has the bytes 0xFF, and the node refuses to start.
"""

import os
import signal

from harness import Case, expect_equal, run_case, wait_until

ROW_COUNT = 300
SEGMENT_MAGIC = b"FIRM_LOG"


def check_log_damage(case: Case) -> str:
    settings = "preallocated_log_bytes = 4194304\n"
    if "--missing-segments" in case.arguments:
        settings += "[replication]\ncheckpoint_log_bytes = 1048576\n"
    cluster = case.start_cluster(site_count=1, replica_count=1, settings=settings)
    node = (0, 0)
    with cluster.connect_client() as client:
        client.apply_definitions(
            "CREATE TABLE t (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site)"
        )
        for key in range(ROW_COUNT):
            client.execute_sql("INSERT INTO t VALUES (0, $1, $2)", [key, os.urandom(16000).hex()])
    cluster.kill_nodes(node, signal_number=signal.SIGTERM)

    segments = [
        path
        for path in cluster.get_data_directory(node).glob("*.segment")
        if path.read_bytes().startswith(SEGMENT_MAGIC)
    ]
    newest = max(segments, key=lambda path: path.stat().st_mtime_ns)
    if "--missing-segments" in case.arguments and not case.is_control:
        for path in segments:
            path.unlink()
    elif "--truncated-segment" in case.arguments and not case.is_control:
        os.truncate(newest, 65536)
    else:
        with open(newest, "r+b") as file:
            file.write((b"\xff" if case.is_control else b"\0") * 512)

    cluster.start_nodes(node)
    assert wait_until(lambda: cluster.get_exited_nodes() or cluster.get_roles().get(node) == "leader", 20)
    if cluster.get_exited_nodes():
        return "the node refused to start"
    with cluster.connect_client() as client:
        expect_equal("rows", client.execute_sql("SELECT count(*) FROM t").rows[0][0], ROW_COUNT)
    return "no row is lost"


run_case(check_log_damage)
