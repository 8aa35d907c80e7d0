"""Minor transactions that wait at their own site make critical calls miss deadlines on a link that the minor ones do
not use.

Trigger: the link from site 0 to site 1 carries 2 Mbit/s. 1,000 firings of criticality 0 to 7 wait for a lock at site 0.
`long`: it carries 4 Mbit/s, and as many firings wait as the site admits, about 6,000.
Expected: calls of criticality 15 from site 0 that write at site 1 keep committing.
Got: every heartbeat lists the waiting blocks in its watermark, and outranks all transactions on the link.
Control: the same firings, without the lock.
"""

import json
import subprocess
import time
from collections import Counter
from datetime import UTC, datetime

from checkers.links import limit_links
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint) WITH (site_column = site);
CREATE TABLE sensor (site integer, id integer, value float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '59s');
CREATE PROCEDURE update_note(note_id integer) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE counter SET v = v + 1 WHERE site = 0 AND id = note_id; END $$;
CREATE TABLE counter (site integer, id integer, v bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE RULE minor AS ON UPDATE TO sensor WHERE NEW.value > 0
DO ALSO SELECT trigger_transaction(update_note(NEW.id), criticality => NEW.id % 8);
"""


def check_calls(case: Case) -> str:
    rate, firing_count, timeout = ("4mbit", 16000, 0.08) if "long" in case.arguments else ("2mbit", 1000, 0.15)
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.start_cluster(replica_count=1)
    limit_links(cluster, [0], 1, rate, burst="8k")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (1, 0)")
    holder = client.begin_transaction(timeout=60, criticality=9)
    if not case.is_control:
        holder.execute_sql("SELECT * FROM counter WHERE site = 0")
    for first in range(0, firing_count, 8):
        client.publish_readings("sensor", [(0, first + index, 1.0, datetime.now(UTC)) for index in range(8)])
        time.sleep(0.006)

    def read_metrics() -> dict[str, float]:
        return dict(json.loads(cluster.run_command("status", "--json").stdout)["nodes"][0]["metrics"])

    metrics = read_metrics()
    results: Counter[str] = Counter()
    end_time = time.monotonic() + 8
    while time.monotonic() < end_time:
        time.sleep(0.01)
        try:
            client.execute_sql(
                "UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 1", timeout=timeout, criticality=15
            )
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[error.reason] += 1
    sent_bytes = read_metrics()["firmdb_transport_bytes_sent_total"] - metrics["firmdb_transport_bytes_sent_total"]
    block_count = metrics["firmdb_home_blocks"]
    summary = f"{block_count:.0f} open blocks, site 0 sends {sent_bytes / 8000:.0f} kB/s, calls: {dict(results)}"
    if results.total() - results["committed"] >= 5:
        raise PromiseBroken(summary)
    return summary


run_case(check_calls)
