"""docs/operations.md: a backup has the open episodes, and "if it fails, the error names the cause".

Trigger:  240 rules of one sensor have each triggered 250 children with an `idempotency_key` of 57 bytes, and their
          conditions last. The limits are 1,000 rules, 256 children and 64 bytes.
Expected: `firmdb backup` succeeds.
Got:      "site 0 did not reply before the timeout", for as long as the episodes are open. The page with that sensor's
          episodes exceeds the message limit of 4 MiB, and is dropped.
Control:  there are 40 rules.
"""

import time
from datetime import UTC, datetime

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

CHILD_COUNT = 250
SCHEMA = f"""
CREATE TABLE frequency (site int, bus int, deviation float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5min');
CREATE TABLE shed (site int, stage int, feeder int, PRIMARY KEY (site, stage, feeder)) WITH (site_column = site);
CREATE PROCEDURE shed_feeder(p_stage int, p_feeder int) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO shed VALUES (0, p_stage, p_feeder);
END $$;
CREATE PROCEDURE shed_stage(p_stage int) LANGUAGE plpgsql AS $$ BEGIN
    FOR feeder IN 1..{CHILD_COUNT} LOOP
        PERFORM trigger_transaction(shed_feeder(p_stage, feeder), idempotency_key => '{"k" * 54}' || feeder);
    END LOOP;
END $$;
"""


def check_backup(case: Case) -> None:
    rule_count = 40 if case.is_control else 240
    cluster = ShardedCluster(case, [1], [1])
    cluster.start_all()
    with cluster.connect_client() as client:
        client.apply_definitions(
            SCHEMA
            + "".join(
                f"CREATE RULE stage_{stage} AS ON UPDATE TO frequency WHERE NEW.deviation > {stage} "
                f"DO ALSO SELECT trigger_transaction(shed_stage({stage}), deadline => '20s');"
                for stage in range(rule_count)
            )
        )
        for deviation in range(4, rule_count + 1, 4):
            client.publish_readings("frequency", [(0, 1, float(deviation), datetime.now(UTC))])
            time.sleep(0.05)

        def has_shed_all() -> bool:
            client.publish_readings("frequency", [(0, 1, float(rule_count), datetime.now(UTC))])
            return client.execute_sql("SELECT count(*) FROM shed").rows == [(rule_count * CHILD_COUNT,)]

        assert wait_until(has_shed_all, 30)
    result = cluster.run_command("backup", cluster.root / "grid.backup")
    if result.returncode != 0:
        raise PromiseBroken(f"backup exited with {result.returncode}: {result.stderr.strip()}")


run_case(check_backup)
