#!/usr/bin/python3
"""Creates many rules on a running, empty cluster, and times DDL and critical calls meanwhile.

journal/catalog.md has the command and the results.
"""

import argparse
import subprocess
import tempfile
import time

import firmdb

SCHEMA = """
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE TABLE flow (site integer, line integer, mw double precision, at timestamptz,
    PRIMARY KEY (site, line)) WITH (site_column = site, time_column = at, valid_for = '2s');
CREATE PROCEDURE shed(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET load_kw = load_kw - 1 WHERE site = p_site; END $$;
"""
SINGLE_RULE_COUNT = 100


def make_rule(line: int) -> str:
    return (
        f"CREATE RULE line_{line} AS ON UPDATE TO flow "
        f"WHERE NEW.site = 0 AND NEW.line = {line} AND NEW.mw >= {1000 + line % 500} DO ALSO "
        "SELECT trigger_transaction(shed(NEW.site), criticality => 12, deadline => '200ms');\n"
    )


def time_single_rules(client: firmdb.Client, first_line: int) -> None:
    started_at = time.monotonic()
    for line in range(first_line, first_line + SINGLE_RULE_COUNT):
        client.apply_definitions(make_rule(line))
    print(f"one CREATE RULE: {(time.monotonic() - started_at) * 1000 / SINGLE_RULE_COUNT:.1f} ms")


def time_critical_calls(client: firmdb.Client, label: str, command: list[str]) -> None:
    """Calls a procedure at criticality 15 for as long as `command` runs."""
    latencies_ms = []
    failure_count = 0
    started_at = time.monotonic()
    with subprocess.Popen(command) as process:
        while process.poll() is None:
            called_at = time.monotonic()
            try:
                client.call_procedure("shed", [0], timeout=0.1, criticality=15)
            except firmdb.Error:
                failure_count += 1
            latencies_ms.append((time.monotonic() - called_at) * 1000)
            time.sleep(0.001)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    latencies_ms.sort()
    print(
        f"{label}: {time.monotonic() - started_at:.1f} s; {len(latencies_ms)} critical calls, "
        f"{failure_count} failed, p99 {latencies_ms[len(latencies_ms) * 99 // 100]:.1f} ms, "
        f"max {latencies_ms[-1]:.1f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/firmdb")
    parser.add_argument("--cluster", default="firmdb-data/cluster.toml")
    parser.add_argument("--rules", type=int, default=100_000)
    options = parser.parse_args()
    with firmdb.Client(options.cluster, site=0) as client, tempfile.NamedTemporaryFile("w") as file:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO feeder VALUES (0, 0)")
        file.writelines(make_rule(line) for line in range(options.rules))
        file.flush()
        time_single_rules(client, options.rules)
        time_critical_calls(client, "idle", ["sleep", "5"])
        command = [options.program, "sql", "--cluster", options.cluster, "--csv", "-f", file.name]
        time_critical_calls(client, f"{options.rules} rules", command)
        time_single_rules(client, options.rules + SINGLE_RULE_COUNT)


if __name__ == "__main__":
    main()
