"""docs/signals.md, Settings: an UPDATE through the sensor's site applies to the next sample.

Trigger: site 2 is paused. An engineer at site 1 sets the `note` of line 1 at every site, which stays undecided until
its deadline. Meanwhile the operator at site 0 lowers that line's pickup from 2,000 to 1,000 MW, and gets `committed`.
The line then carries 1,500 MW for 2 s.
Expected: it trips.
Got: no trip and no report. A lookup ignores every committed write that follows an undecided one, also of another
column.
Control: site 2 is paused, but nobody sets the note.
"""

import contextlib
import signal
import threading
import time

from checkers.signals_support import list_outcomes, run_feed
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE tie_flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE line_setting (site integer, line integer, pickup_mw float8, note text, PRIMARY KEY (site, line))
    WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 0; END $$;
CREATE RULE line_overload AS ON UPDATE TO tie_flow
WHERE NEW.mw > (SELECT pickup_mw FROM line_setting WHERE site = NEW.site AND line = NEW.line)
DO ALSO SELECT trigger_transaction(open_breaker(), criticality => 15);
"""
SET_NOTE = "UPDATE line_setting SET note = $1 WHERE site IN (0, 1, 2) AND line = 1"


def check_setting(case: Case) -> str:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    operator, engineer = cluster.connect_client(0), cluster.connect_client(1)
    operator.apply_definitions(SCHEMA)
    operator.execute_sql("INSERT INTO line_setting VALUES (0, 1, 2000, ''), (1, 1, 2000, ''), (2, 1, 2000, '')")
    operator.execute_sql("INSERT INTO breaker VALUES (0, false)")
    engineer.execute_sql(SET_NOTE, ["winter"])
    time.sleep(0.5)

    def set_note() -> None:
        with contextlib.suppress(case.firmdb.Error):
            engineer.execute_sql(SET_NOTE, ["summer"])

    cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    if not case.is_control:
        threading.Thread(target=set_note, daemon=True).start()
    time.sleep(0.3)
    try:
        operator.execute_sql("UPDATE line_setting SET pickup_mw = 1000 WHERE site = 0 AND line = 1", timeout=10)
    except (case.firmdb.AbortedError, case.firmdb.RefusedError) as error:
        raise RuntimeError(f"the UPDATE of pickup_mw did not commit: {error}") from error
    run_feed(operator, "tie_flow", lambda sampled_at, _: [(0, 1, 1500.0, sampled_at)], 2, 0.02)
    time.sleep(0.2)
    is_open = operator.execute_sql("SELECT is_open FROM breaker WHERE site = 0").rows[0][0]
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    time.sleep(0.5)
    summary = f"is_open {is_open} after 2 s at 1,500 MW; outcomes {list_outcomes(operator, 'line_overload')}"
    if not is_open:
        raise PromiseBroken(summary)
    return summary


run_case(check_setting)
