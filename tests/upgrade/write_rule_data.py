"""Writes the state of rules for rule_state_test.py, and takes a backup with that state.

Line 0 of each scheme acts before the last checkpoint, and line 1 after it.
"""

import json
import random
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

from archive_cluster import start_cluster, write_cluster_file
from write_archive_data import kill_cluster, sleep_for

import firmdb

SITE_COUNT = 3
LINES = (0, 1)
SCHEMA = """
CREATE TABLE action (
    site int, scheme text, line int, count bigint DEFAULT 0, mw bigint DEFAULT 0,
    max_count bigint DEFAULT 1000000, CHECK (count <= max_count), PRIMARY KEY (site, scheme, line)
) WITH (site_column = site);
CREATE TABLE filler (site int PRIMARY KEY, body text) WITH (site_column = site);
CREATE TABLE flow (
    site int, scheme text, line int, mw bigint, at timestamptz, PRIMARY KEY (site, scheme, line)
) WITH (site_column = site, time_column = at, valid_for = '30s');
CREATE TABLE pulse (site int, line int, mw bigint, at timestamptz, PRIMARY KEY (site, line))
WITH (site_column = site, time_column = at, valid_for = '500ms');
CREATE PROCEDURE act(p_scheme text, p_line int, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE action SET count = count + 1, mw = p_mw
    WHERE site = 1 AND scheme = p_scheme AND line = p_line;
END $$;
CREATE PROCEDURE hand_over(p_scheme text, p_line int, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(act(p_scheme, p_line, p_mw), site => 2);
END $$;
CREATE RULE expiry AS ON DELETE TO pulse DO ALSO
SELECT trigger_transaction(act('expiry', OLD.line, OLD.mw), deadline => '20s', repeat => 'once');
CREATE RULE recurrence AS ON DELETE TO pulse DO ALSO SELECT trigger_transaction(
    act('recurrence', OLD.line, OLD.mw), deadline => '20s', repeat => '500ms');
"""
# By scheme: the first data format that has it, its procedure, and its further options.
RULES = {
    "once": (2, "act", ", repeat => 'once'"),
    "satisfied": (2, "act", ""),
    "remote_root": (2, "act", ", site => 1"),
    "remote_child": (2, "hand_over", ""),
    "failed": (2, "act", ""),
    "disabled": (2, "act", ""),
    "disarmed": (3, "act", ""),
    "latched": (3, "act", ", reset_when => NEW.mw < 900"),
    "held_off": (3, "act", ", hold_off => '1 day'"),
}
SCHEMES_WITHOUT_WRITE = {"failed", "disabled", "disarmed"}
HOLD_OFFS_QUERY = "SELECT site, name, ends_at FROM firmdb_hold_offs"


def read_data_format(directory: Path) -> int:
    identity = (directory / "data/node-0.0/IDENTITY").read_text()
    return int(identity.removeprefix("FirmDB format ")[0])


def list_schemes(data_format: int) -> list[str]:
    return [scheme for scheme, rule in RULES.items() if rule[0] <= data_format]


def publish_flows(client: firmdb.Client, schemes: list[str], line: int, mw: int) -> None:
    client.publish_readings("flow", [(0, name, line, mw, datetime.now(UTC)) for name in schemes])


def define_rules(client: firmdb.Client, schemes: list[str]) -> None:
    client.apply_definitions(SCHEMA)
    for scheme in schemes:
        _, procedure, options = RULES[scheme]
        client.apply_definitions(f"""
            CREATE RULE {scheme} AS ON UPDATE TO flow
            WHERE NEW.scheme = '{scheme}' AND NEW.mw >= 1000 DO ALSO SELECT trigger_transaction(
                {procedure}(NEW.scheme, NEW.line, NEW.mw), deadline => '20s'{options})""")
    for scheme in [*schemes, "expiry", "recurrence"]:
        for line in LINES:
            insert = "INSERT INTO action (site, scheme, line) VALUES (1, $1, $2)"
            client.execute_sql(insert, [scheme, line], timeout=20)
    client.execute_sql("UPDATE action SET max_count = 0 WHERE scheme = 'failed'", timeout=20)
    client.apply_definitions("ALTER TABLE flow DISABLE RULE disabled")
    if "disarmed" in schemes:
        client.execute_sql("CALL disarm_rule('disarmed')", timeout=20)


def open_episodes(client: firmdb.Client, schemes: list[str], line: int) -> None:
    client.publish_readings("pulse", [(0, line, 1000, datetime.now(UTC))])
    publish_flows(client, schemes, line, 1000)
    sleep_for(2)


def force_checkpoints(client: firmdb.Client, checkpoint_log_bytes: int) -> None:
    upsert = "INSERT INTO filler VALUES ($1, $2) ON CONFLICT (site) DO UPDATE SET body = $2"
    # The archive compresses the repetitions, and the log does not.
    body = random.randbytes(2048).hex()
    for _ in range(checkpoint_log_bytes // len(body) + 1):
        for site in range(SITE_COUNT):
            client.execute_sql(upsert, [site, body], timeout=20)
    sleep_for(1)


def main() -> None:
    executable, directory, checkpoint_log_bytes = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
    cluster_file = write_cluster_file(directory, checkpoint_log_bytes, "", SITE_COUNT, 1)
    launcher = start_cluster(executable, cluster_file)
    try:
        data_format = read_data_format(directory)
        schemes = list_schemes(data_format)
        with firmdb.Client(cluster_file) as client:
            define_rules(client, schemes)
            open_episodes(client, schemes, 0)
            force_checkpoints(client, checkpoint_log_bytes)
            open_episodes(client, schemes, 1)
            hold_offs = client.execute_sql(HOLD_OFFS_QUERY).rows if data_format > 2 else []
        (directory / "observed.json").write_text(json.dumps({"hold_offs": repr(hold_offs)}))
        subprocess.run([executable, "backup", "-C", cluster_file, directory / "backup"], check=True)
    finally:
        kill_cluster(launcher)


if __name__ == "__main__":
    main()
