"""A participant's pause of 2 s leaves no intent that blocks critical work.

Trigger: site 1 is paused for 2 s while site 0 sends it 4 MB of writes of all criticalities. In the pause, a call of
criticality 0 at site 0,
with a timeout of 20 s, writes at both sites, and a critical read at site 0 makes it restart.
Expected: after the pause, critical calls that read and write its row at site 1 commit.
Got: the abort expires in the full send window, and the prepare does not. Its intent stays until the minor deadline.
Most pauses show that, and the script makes up to four.
Control: no pause.
"""

import contextlib
import signal
import threading
import time
from collections import Counter

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE feeder (site int PRIMARY KEY, load_kw bigint) WITH (site_column = site);
CREATE TABLE note (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_note(note_id int) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO note VALUES (1, note_id, repeat('x', 50000)) ON CONFLICT (site, id) DO UPDATE SET body = excluded.body;
END $$;
CREATE PROCEDURE add_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 0;
    UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 1;
END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ DECLARE present_kw bigint; BEGIN
    SELECT load_kw INTO present_kw FROM feeder WHERE site = 1 FOR UPDATE;
    UPDATE feeder SET load_kw = present_kw / 2 WHERE site = 1;
END $$;
"""
CALL_COUNT = 5
NOTE_COUNT = 80
ROUND_COUNT = 4


def check_critical_calls(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    home_client, client = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1000), (1, 1000)")
    home_client.call_procedure("add_load")
    results: Counter[str] = Counter()

    def call_procedure(caller, procedure: str, arguments: list[int], timeout: float, criticality: int) -> None:
        try:
            caller.call_procedure(procedure, arguments, timeout=timeout, criticality=criticality)
            results[f"{procedure} committed"] += 1
        except case.firmdb.Error as error:
            results[f"{procedure} {error.reason}"] += 1

    def start_call(*arguments: object) -> None:
        threading.Thread(target=call_procedure, args=(home_client, *arguments), daemon=True).start()

    for round_index in range(ROUND_COUNT):
        results.clear()
        if not case.is_control:
            cluster.signal_nodes(signal.SIGSTOP, (1, 0))
        for note_id in range(NOTE_COUNT):
            start_call("add_note", [note_id], 10, note_id // 6)
            time.sleep(0.002)
        time.sleep(0.2)
        start_call("add_load", [], 20, 0)
        time.sleep(0.1)
        with contextlib.suppress(case.firmdb.Error):
            home_client.execute_sql("SELECT * FROM feeder WHERE site = 0", criticality=15)
        time.sleep(1.5)
        cluster.signal_nodes(signal.SIGCONT, (1, 0))
        time.sleep(1)
        for _ in range(CALL_COUNT):
            call_procedure(client, "shed_load", [], 0.3, 15)
        locks = client.execute_sql("SELECT row_key, mode, criticality FROM firmdb_locks WHERE site = 1").rows
        summary = f"round {round_index}: {dict(results)}; locks at site 1: {locks[:5]}"
        if results["shed_load committed"] < CALL_COUNT / 2:
            raise PromiseBroken(summary)
    return summary


run_case(check_critical_calls)
