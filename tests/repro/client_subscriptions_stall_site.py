"""Readers delay critical work only for a bounded time, and a healthy site gives definite answers.

Trigger: no fault. A role without privileges opens 200 subscriptions at the start of an outcome stream of 200,000
records, as actuators do that resume after an outage. `--count N` changes their number.
Expected: another client's calls at criticality 15 with a 100 ms timeout keep committing.
Got: the leader's thread is blocked for hundreds of milliseconds at a time, leader after leader is deposed, and for
about 8 s most of those calls are refused, miss their deadline or end as outcome_unknown.
Control: the subscriptions start at the stream's end.
"""

import argparse
import contextlib
import multiprocessing
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import PromiseBroken, run_case


def check_critical_calls(case):
    parser = argparse.ArgumentParser()
    parser.add_argument("--count", type=int, default=200)
    count = parser.parse_args(case.arguments).count
    cluster = case.start_cluster(site_count=1, replica_count=3)
    cluster.run_command("credentials", "issue", "--role", "guest").check_returncode()
    context = multiprocessing.get_context("fork")
    is_loaded = context.Event()

    def open_subscriptions():
        is_loaded.wait(60)
        guest = cluster.connect_client(role="guest")

        def follow_outcomes(_):
            with (
                contextlib.suppress(case.firmdb.Error),
                guest.follow_outcomes(start_sequence=None if case.is_control else 0),
            ):
                time.sleep(10)

        list(ThreadPoolExecutor(count).map(follow_outcomes, range(count)))

    def read_term():
        return max(map(int, re.findall(r"(?m)^0\.\d\s+\w+\s+(\d+)", cluster.run_command("status").stdout)))

    subscriber = context.Process(target=open_subscriptions)
    subscriber.start()
    client = cluster.connect_client()
    client.apply_definitions("""
        CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
        CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET trip_count = trip_count + 1 WHERE
    site = 0; END $$;
        CREATE PROCEDURE check_line(line int) LANGUAGE plpgsql AS $$ BEGIN PERFORM 1; END $$;
        CREATE PROCEDURE check_lines() LANGUAGE plpgsql AS $$
            BEGIN FOR i IN 1..200 LOOP PERFORM trigger_transaction(check_line(i)); END LOOP; END $$;
        CREATE ROLE guest;""")
    client.execute_sql("INSERT INTO breaker VALUES (0, 0)")
    for _ in range(1000):
        client.call_procedure("check_lines", criticality=15)
    time.sleep(1)
    first_term, answers = read_term(), Counter()
    is_loaded.set()
    end_time = time.monotonic() + 6
    while time.monotonic() < end_time:
        try:
            client.call_procedure("trip", timeout=0.1, criticality=15)
            answers["committed"] += 1
        except case.firmdb.Error as error:
            answers[type(error).__name__] += 1
        time.sleep(0.02)
    subscriber.kill()
    summary = f"answers in 6 s: {dict(answers)}; {read_term() - first_term} elections"
    if answers.total() - answers["committed"] > 8:
        raise PromiseBroken(summary)
    return summary


run_case(check_critical_calls)
