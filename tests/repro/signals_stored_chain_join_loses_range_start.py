"""docs/operations.md, Upgrading: stored procedures keep working. It needs $FIRMDB_RELEASE_BUILD, a build of 58365e87.

Trigger: no fault. The release stores a procedure that joins three history relations on their time, in a chain. Only
the first has the start of the range. The node is then upgraded, and not finalized.
Expected: the joined frames, as before the upgrade.
Got: `limit_exceeded`. The join now starts at a relation without a range, and reads its whole history.
Control: the node restarts with the release.
"""

from checkers.stored_join import check_join
from harness import run_case

SCHEMA = """
CREATE TABLE angle (site int, bus int, degrees float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s', history = '10min');
CREATE TABLE monitored (site int, bus int, PRIMARY KEY (site, bus)) WITH (site_column = site);
CREATE PROCEDURE count_frames(p_start timestamptz, INOUT frame_count bigint) LANGUAGE plpgsql AS $$ BEGIN
    SELECT count(*) INTO frame_count FROM angle_history other, angle_history reference, angle_history a
    WHERE a.sampled_at >= p_start AND a.bus IN (SELECT bus FROM monitored)
      AND reference.site = a.site AND reference.bus = 0 AND reference.sampled_at = a.sampled_at
      AND other.site = reference.site AND other.sampled_at = reference.sampled_at;
END $$;
"""

run_case(lambda case: check_join(case, SCHEMA))
