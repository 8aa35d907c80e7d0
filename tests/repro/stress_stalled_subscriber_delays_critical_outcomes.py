"""A subscriber that cannot keep up with a storm's minor outcomes still gets the critical ones promptly.

Promise:  P2 and P5: a fired transaction has its outcome on the stream by its deadline + 20 ms, and overload costs the
          lowest criticality first. docs/multi-machine.md reports the symptom.
Trigger:  a rule of criticality 1 fires 60,000 times a second for 8 s, and one of criticality 15 four times a second.
          The subscriber's process is stopped for 36 ms in every 40 ms.
Expected: it gets each critical outcome within 500 ms of its decision.
Got:      it gets them seconds late, or as a part of a gap. The site decides all of them in time, but the stream has one
          order and no filter, so they wait at the site behind the minor ones.
Control:  the subscriber has the same stalls, and the minor rule fires 600 times a second.
"""

import contextlib
import json
import subprocess
import sys
import time

import support
from checkers.stress_support import stall_processes
from harness import Case, PromiseBroken, run_case, set_parent_death_signal

DURATION_SECONDS = 8
PUBLISHES_PER_SECOND = 100
PUBLISHES_PER_TRIP = 25
MAX_DELAY_MS = 500
SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE trip (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_id integer) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (0, p_id); END $$;
CREATE PROCEDURE check_line(p_id integer, p_mw float8) LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE RULE storm AS ON UPDATE TO flow WHERE NEW.mw < 2000 DO ALSO SELECT
    trigger_transaction(check_line(NEW.id, NEW.mw), criticality => 1, deadline => '300ms', repeat => '1ms');
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 5000 DO ALSO SELECT
    trigger_transaction(open_breaker(NEW.mw::integer), criticality => 15, deadline => '300ms', repeat => '1ms');
"""
SUBSCRIBER = """
import json, sys, time
sys.path.insert(0, sys.argv[1])
import firmdb
stream = firmdb.Client(sys.argv[2]).follow_outcomes(raise_on_silence=False)
print(flush=True)
delays, missed_count, timeout = [], 0, 10
while True:
    try:
        outcome = stream.read_record(timeout)
    except firmdb.StreamGapError as gap:
        missed_count += gap.missed_count
        continue
    if outcome is None:
        break
    timeout = 2
    if outcome.criticality == 15:
        delays.append(round((time.time() - outcome.decided_at.timestamp()) * 1000))
print(json.dumps([delays, missed_count]))
"""


def check_outcomes(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    subscriber = subprocess.Popen(
        [sys.executable, "-c", SUBSCRIBER, case.build / "python", cluster.file],
        stdout=subprocess.PIPE,
        preexec_fn=set_parent_death_signal,
    )
    subscriber.stdout.readline()
    row_count = 6 if case.is_control else 600
    with stall_processes([subscriber.pid], 0.036, 0.004):
        start_time = time.monotonic()
        for index in range(DURATION_SECONDS * PUBLISHES_PER_SECOND):
            time.sleep(max(0, start_time + index / PUBLISHES_PER_SECOND - time.monotonic()))
            now = support.get_time()
            rows = [(0, 1 + (index * row_count + offset) % 10_000, 1000.0, now) for offset in range(row_count)]
            with contextlib.suppress(case.firmdb.PublishError):
                client.queue_readings("flow", rows + [(0, 0, 6000.0 + index, now)] * (index % PUBLISHES_PER_TRIP == 0))
    delays, missed_count = json.loads(subscriber.communicate(timeout=60)[0])
    trip_count = client.execute_sql("SELECT count(*) FROM trip").rows[0][0]
    assert trip_count >= 0.9 * DURATION_SECONDS * PUBLISHES_PER_SECOND / PUBLISHES_PER_TRIP, trip_count
    summary = f"{trip_count} trips committed; {missed_count} records were lost; delays of the trips in ms: {delays}"
    if sum(delay <= MAX_DELAY_MS for delay in delays) < 0.9 * trip_count:
        raise PromiseBroken(summary)
    return summary


run_case(check_outcomes)
