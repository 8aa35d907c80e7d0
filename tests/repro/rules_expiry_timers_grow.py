"""and docs/overload.md "Memory": a site keeps one sample of each sensor, so a steady feed needs constant memory.

Trigger: a reading table with `valid_for = '1 day'` and an ON DELETE rule; 1,000 sensors send 4 million samples.
Expected: the resident memory of the site stops growing after the first million.
Got: the leader keeps a timer of about 50 bytes for every sample until `valid_for` has passed. No limit counts them.
Control: the table has no ON DELETE rule.
"""

from datetime import UTC, datetime
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE meter (site integer, id integer, kw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 day');
CREATE PROCEDURE report_silence(p_id integer) LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
"""
RULE = """CREATE RULE silence AS ON DELETE TO meter
DO ALSO SELECT trigger_transaction(report_silence(OLD.id), repeat => 'once');"""
MAX_GROWTH_MIB = 80


def measure_resident_mib(cluster: Cluster) -> int:
    return int(Path(f"/proc/{cluster.processes[0, 0].pid}/statm").read_text().split()[1]) // 256


def check_growth(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1, settings="prefault_heap_bytes = 4096\n")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA + ("" if case.is_control else RULE))
    sizes = []
    for _ in range(4):
        for _ in range(1000):
            sampled_at = datetime.now(UTC)
            client.publish_readings("meter", [(0, sensor, 1.0, sampled_at) for sensor in range(1000)])
        sizes.append(measure_resident_mib(cluster))
    if sizes[-1] - sizes[0] > MAX_GROWTH_MIB:
        raise PromiseBroken(f"resident MiB after each million samples: {sizes}")
    return f"resident MiB after each million samples: {sizes}"


run_case(check_growth)
