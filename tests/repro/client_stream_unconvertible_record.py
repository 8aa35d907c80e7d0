"""A stream delivers each record, and a cursor's follower can always get past one.

Trigger: any client, even one without privileges, makes one call that fails: with datetime.max in a zone
west of UTC as an argument, or with a long non-ASCII procedure name that the error message cuts inside a character.
Expected: the loop of docs/event-log.md reaches the outcome that follows.
Got: next(stream) raises OverflowError or UnicodeDecodeError in every Python follower of the site's outcomes.
The record has no sequence number to acknowledge, so the follower dies at it again after each restart.
Control: the failing calls have an ordinary argument and name.
"""

import contextlib
from datetime import datetime, timedelta, timezone

from harness import expect_equal, run_case


def follow_until(client, cursor, transaction_id):
    """Returns the exception that ends the follower, or None."""
    try:
        with client.follow_outcomes(cursor=cursor, raise_on_silence=False) as outcomes:
            while (outcome := outcomes.read_record(5)).transaction_id != transaction_id:
                outcomes.acknowledge(outcome)
    except (OverflowError, ValueError) as error:
        return type(error).__name__
    return None


def check_followers(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions("""
        CREATE TABLE permit (site int, id text, ends_at timestamptz, PRIMARY KEY (site, id)) WITH (site_column = site);
        CREATE PROCEDURE add_permit(name text, t timestamptz) LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO permit VALUES (0, name, t); END $$;
        CREATE ROLE guest;""")
    cluster.run_command("credentials", "issue", "--role", "guest").check_returncode()
    guest = cluster.connect_client(role="guest")
    last_time = (datetime(2030, 1, 1) if case.is_control else datetime.max).replace(
        tzinfo=timezone(timedelta(hours=-5))
    )
    calls = {
        "timestamp": ("add_permit", ["a", last_time]),
        "message": ("a" + ("e" if case.is_control else "é") * 60, []),
    }
    failures = {}
    for cursor, call in calls.items():
        client.follow_outcomes(cursor=cursor).close()
        with contextlib.suppress(case.firmdb.Error, OverflowError, ValueError):
            guest.call_procedure(*call)
        later_id = client.call_procedure("add_permit", [cursor, None]).transaction_id
        if errors := [error for _ in range(3) if (error := follow_until(client, cursor, later_id))]:
            failures[cursor] = errors
    expect_equal("exceptions in three starts of each follower", failures, {})


run_case(check_followers)
