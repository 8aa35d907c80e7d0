"""A sensor's open episodes keep a replica on an empty disk from catching up.

docs/operations.md: a replica whose disk is replaced, or that is added, copies the data from its peers.
docs/replication.md: a lagging follower is sent the leader's checkpoint.

Trigger: 80 rules compare NEW and OLD of a table whose samples have a waveform of 30 KB. One sensor sends a sample that
fires them, and its next one arrives before the firings have ended. The condition lasts, so the episodes stay open.
After the next checkpoint, a follower's disk is replaced. All sizes are within the limits of docs/sql.md.
Expected: the follower catches up within seconds.
Got: it stays `recovering` without a warning, because the episodes are one checkpoint chunk of 4.8 MB, and the transport
drops a message of over 4 MiB.
Control: the waveform has 3 KB.
"""

import os
import shutil
import time
from datetime import UTC, datetime, timedelta

import support
from harness import PromiseBroken, run_case, wait_until

RULE_COUNT = 80
SCHEMA = """
CREATE TABLE recorder (site int, id int, amperes float8, waveform text, at timestamptz, PRIMARY KEY (site, id))
  WITH (site_column = site, time_column = at, valid_for = '10 min');
CREATE TABLE trip (site int, stage int, PRIMARY KEY (site, stage)) WITH (site_column = site);
CREATE TABLE filler (site int PRIMARY KEY, body text) WITH (site_column = site);
CREATE PROCEDURE add_trip(s int) LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO trip VALUES (0, s) ON CONFLICT DO NOTHING; END $$;
""" + "".join(
    f"CREATE RULE stage_{stage} AS ON UPDATE TO recorder "
    f"WHERE NEW.amperes > {100 + stage} AND NEW.amperes >= OLD.amperes"
    f" DO ALSO SELECT trigger_transaction(add_trip({stage}), deadline => '20 s');"
    for stage in range(RULE_COUNT)
)


def get_checkpoint_counts(cluster):
    return [
        support.get_metrics(cluster, node)["firmdb_replication_checkpoints_written_total"] for node in cluster.nodes
    ]


def check_catch_up(case):
    cluster = case.start_cluster(site_count=1, settings=support.LONG_TIMEOUTS)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    waveform_bytes = 3_000 if case.is_control else 30_000
    now = datetime.now(UTC)
    samples = [
        (0, 1, amperes, os.urandom(waveform_bytes // 2).hex(), now - timedelta(milliseconds=age_ms))
        for amperes, age_ms in [(50.0, 40), (900.0, 20), (950.0, 0)]
    ]
    client.publish_readings("recorder", samples[:1])
    client.publish_readings("recorder", samples[1:])
    assert wait_until(lambda: client.execute_sql("SELECT count(*) FROM trip").rows == [(RULE_COUNT,)], 20)

    # The default log cache and checkpoint interval need about 50 MB of writes.
    end_time = time.monotonic() + 70
    while min(get_checkpoint_counts(cluster)) == 0:
        assert time.monotonic() < end_time, "no checkpoint was written"
        for _ in range(100):
            client.execute_sql(
                "INSERT INTO filler VALUES (0, $1) ON CONFLICT (site) DO UPDATE SET body = excluded.body",
                [os.urandom(30_000).hex()],
            )
    assert cluster.wait_until_healthy()

    follower = next(node for node, role in cluster.get_roles().items() if role == "follower")
    cluster.kill_nodes(follower)
    shutil.rmtree(cluster.get_data_directory(follower))
    cluster.start_nodes(follower)
    if not cluster.wait_until_healthy(30):
        raise PromiseBroken(f"node {follower} has not caught up in 30 s:\n{cluster.run_command('status').stdout}")


if __name__ == "__main__":
    run_case(check_catch_up)
