"""One sample with a long sensor name crashes the site's leaders in turn.

Trigger: a rule has a hold_off, and its check triggers 32 children. A feed publishes one matching sample whose text
key has 40,000 bytes, which is within the limit of a row.
Expected: the firing has an outcome, or the sample is rejected, and every node stays up.
Got: each child copies the hold-off's name and owner, which quote the key and which the 2 MiB check omits. The
record fails the assertion on an entry's size, at the next leader too, so the site loses its majority.
Control: the rule has no hold_off.
"""

from datetime import UTC, datetime

from harness import PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer, name text, mw double precision, sampled_at timestamptz, PRIMARY KEY (site, name))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE feeder (site integer, id integer, load_kw bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE shed_load(feeder_id integer) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET load_kw = 0 WHERE site = 0 AND id = feeder_id;
END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN 1..32 LOOP PERFORM trigger_transaction(shed_load(index)); END LOOP;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(check_line(){});
"""


def check_promise(case):
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format("" if case.is_control else ", hold_off => '1s'"))
    try:
        client.publish_readings("flow", [(0, "x" * 40_000, 1200.0, datetime.now(UTC))])
    except case.firmdb.PublishError as error:
        print(error)
    wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 3)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(f"nodes exited: {exited}: {cluster.read_log(next(iter(exited))).splitlines()[-1][:300]}")


run_case(check_promise)
