"""An isolated site refuses a sensor's local backup trip for the whole split.

Promised: an isolated site commits its single-site transactions.
Trigger: one cut. Site 0 is isolated while some lines' primary actions, which write at site 1, are
proposed. They get `outcome_unknown`. A less critical rule trips each line's local breaker.
Expected: every overloaded line's backup commits, because it needs no other site and no held row.
Got: for those lines, every backup firing is refused with "an earlier firing of its sensor has no
outcome yet", until the repair. The other lines' backups commit.
Control: the cut precedes the overload, so the primary actions fail at once.
"""

import threading
import time
from collections import Counter
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

LINE_COUNT, THREAD_COUNT, SPLIT_SECONDS = 600, 6, 8
DEFINITIONS = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz,
                   PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE command (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE send_command(target_site integer, line_id integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (target_site, line_id); END $$;
CREATE RULE reroute AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(
    send_command(1, NEW.id), criticality => 15, deadline => '300ms', repeat => 'once');
CREATE RULE backup AS ON UPDATE TO flow WHERE NEW.mw > 1500
DO ALSO SELECT trigger_transaction(send_command(0, NEW.id), criticality => 14);
"""


def check_backups(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)
    home_nodes = cluster.get_site_nodes(0)
    is_underway = threading.Event()

    def publish_overloads(first_id: int) -> None:
        for line_id in range(first_id, LINE_COUNT, THREAD_COUNT):
            client.publish_readings("flow", [(0, line_id, 1000.0, datetime.now(UTC))])
            if line_id > LINE_COUNT // 10:
                is_underway.set()
            time.sleep(0.001 * first_id)

    threads = [threading.Thread(target=publish_overloads, args=(index,)) for index in range(THREAD_COUNT)]
    if case.is_control:
        cluster.cut_links(home_nodes, set(cluster.nodes) - set(home_nodes))
    for thread in threads:
        thread.start()
    is_underway.wait(10)
    cluster.cut_links(home_nodes, set(cluster.nodes) - set(home_nodes))
    for thread in threads:
        thread.join()
    for _ in range(SPLIT_SECONDS * 2):
        time.sleep(0.5)
        client.publish_readings("flow", [(0, line_id, 1600.0, datetime.now(UTC)) for line_id in range(LINE_COUNT)])
    rows = client.execute_sql(
        "SELECT rule_name, status, message FROM firmdb_transactions WHERE site = 0 AND rule_name <> ''"
    ).rows
    unknown_count = sum(row[1] == "outcome_unknown" for row in rows)
    assert case.is_control or unknown_count > 0, "the cut met no proposed action"
    [(trip_count,)] = client.execute_sql("SELECT count(*) FROM command WHERE site = 0").rows
    summary = (
        f"{trip_count} of {LINE_COUNT} backups tripped in {SPLIT_SECONDS} s; "
        f"{unknown_count} primary actions are undecided; backup outcomes: "
        f"{dict(Counter(row[1:] for row in rows if row[0] == 'backup'))}"
    )
    if trip_count < LINE_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(check_backups)
